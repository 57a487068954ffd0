"""Usage: relay.py HOST TOKEN TOPIC. Prints each payload, with paho's default settings."""

import sys

from paho.mqtt import subscribe

host, token, topic = sys.argv[1:]
subscribe.callback(
    lambda _client, _user_data, message: print(message.payload.decode(), flush=True),
    topic,
    qos=1,
    hostname=host,
    auth={"username": "relay", "password": token},
    tls={"ca_certs": "ca.pem"},
)
