//! MQTT 5 permits a Message Expiry Interval of 0, which the codec refuses as malformed. It becomes
//! the shortest interval, 1 s, so that such a message runs only if it does not have to wait.

use bytes::Buf;

use super::{CONNECT_FIRST_BYTE, FixedHeader};

const MESSAGE_EXPIRY_INTERVAL: u8 = 0x02;
const QOS_FLAGS: u8 = 0x06;
const WILL_FLAG: u8 = 0x04;

/// Changes the interval of a PUBLISH, or of the will of a CONNECT. `body` follows `header`.
pub(super) fn replace_zero_expiry(header: FixedHeader, body: &mut [u8]) {
    if let Some(offset) = find_zero_expiry(header, body) {
        body[offset + 3] = 1;
    }
}

/// See MQTT 5, sections 2.2.2, 3.1.2, 3.1.3 and 3.3.2. The codec reports a malformed packet.
fn find_zero_expiry(header: FixedHeader, body: &[u8]) -> Option<usize> {
    let remainder = &mut &body[..];
    skip_string(remainder)?;
    if header.is_publish() {
        remainder.split_off(..if header.first_byte & QOS_FLAGS == 0 { 0 } else { 2 })?;
    } else if header.first_byte == CONNECT_FIRST_BYTE
        && remainder.split_off(..4)?[1] & WILL_FLAG != 0
    {
        take_properties(remainder)?;
        skip_string(remainder)?;
    } else {
        return None;
    }
    let properties = &mut take_properties(remainder)?;
    loop {
        match properties.try_get_u8().ok()? {
            MESSAGE_EXPIRY_INTERVAL => {
                let offset = body.len() - remainder.len() - properties.len();
                return (properties.try_get_u32() == Ok(0)).then_some(offset);
            }
            // Payload Format Indicator, Topic Alias and Will Delay Interval.
            0x01 => _ = properties.split_off(..1)?,
            0x23 => _ = properties.split_off(..2)?,
            0x18 => _ = properties.split_off(..4)?,
            // Content Type, Response Topic, Correlation Data and User Property.
            0x03 | 0x08 | 0x09 => skip_string(properties)?,
            0x26 => skip_string(properties).and_then(|()| skip_string(properties))?,
            _ => return None,
        }
    }
}

fn skip_string(remainder: &mut &[u8]) -> Option<()> {
    let byte_count = remainder.try_get_u16().ok()?;
    remainder.split_off(..byte_count.into()).map(drop)
}

fn take_properties<'a>(remainder: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length_bytes, byte_count) = super::parse_length(remainder).ok()??;
    Some(&remainder.split_off(..length_bytes + byte_count)?[length_bytes..])
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use rmqtt_codec::v5::{Codec, Packet};
    use tokio_util::codec::Decoder;

    use super::*;

    fn decode_packet(first_byte: u8, body: &[u8]) -> Packet {
        let mut frame = BytesMut::from_iter([&[first_byte, body.len() as u8], body].concat());
        let header = FixedHeader::parse(&frame).unwrap().unwrap();
        for body_bytes in 0..body.len() {
            replace_zero_expiry(header, &mut body[..body_bytes].to_vec());
        }
        replace_zero_expiry(header, &mut frame[header.header_bytes..]);
        Codec::default().decode(&mut frame).unwrap().unwrap().0
    }

    #[test]
    fn only_an_interval_of_zero_changes() {
        for (interval, expected) in [(0, 1), (7, 7)] {
            let properties = [b"\x0e\x01\0\x26\0\x01k\0\x01v\x02\0\0\0", &[interval][..]].concat();
            let payload = b"\x02\0\0\0\0";
            for (first_byte, prefix) in [(0x30, &b"\0\x01t"[..]), (0x32, b"\0\x01t\0\x02")] {
                let body = [prefix, &properties, payload].concat();
                let Packet::Publish(publish) = decode_packet(first_byte, &body) else { panic!() };
                assert_eq!(publish.payload, payload[..]);
                assert_eq!(
                    publish.properties.unwrap().message_expiry_interval.unwrap().get(),
                    expected
                );
            }
            let body =
                [b"\0\x04MQTT\x05\x06\0\0\0\0\x01c", &properties[..], b"\0\x01t\0\0"].concat();
            let Packet::Connect(connect) = decode_packet(0x10, &body) else { panic!() };
            assert_eq!(connect.last_will.unwrap().message_expiry_interval.unwrap().get(), expected);
        }
    }
}
