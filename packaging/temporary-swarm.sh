# shellcheck shell=bash disable=SC2154
# Runs nodes on loopback in a temporary directory, until the script that sources this file exits.
# That script first sets `cellswarm` to a binary for this machine.

unset "${!CELLSWARM_@}"
directory=$(mktemp -d)
cd "$directory" || exit
# A random subnet keeps concurrent runs apart.
subnet=127.$((RANDOM % 250 + 1)).$((RANDOM % 250))
node_pids=()
export CELLSWARM_KEY_FILE=swarm.key CELLSWARM_URL=http://$subnet.1:17401 XDG_CONFIG_HOME=$directory
trap 'stop_nodes; rm -rf "$directory"' EXIT
"$cellswarm" keygen swarm.key > /dev/null

# Usage: start_node NAME [EMULATOR...] BINARY
start_node() {
  local ip=$subnet.$((${#node_pids[@]} + 1))
  "${@:2}" node --name "$1" --data-dir "$1" --listen "$ip:17400" --http "$ip:17401" \
    --join "$subnet.1:17400" --log-level warn &
  node_pids+=($!)
}

initialize_swarm() {
  local output
  output=$("$cellswarm" init --nodes ${#node_pids[@]} --replicas 3 --directory-cells 8 --timeout 120)
  export CELLSWARM_TOKEN=${output##*CELLSWARM_TOKEN=}
}

stop_nodes() {
  ((${#node_pids[@]} == 0)) || kill "${node_pids[@]}" || true
  node_pids=()
  wait
}
