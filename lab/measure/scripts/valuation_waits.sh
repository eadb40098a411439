#!/bin/bash
# Times `kestrel value` on a workload, from power-on and through a daemon that has tuned in, with the
# workload's updates on air and no loss. It runs in a network namespace of its own.
#
#     valuation_waits.sh KESTREL KESTREL_LAB WORKLOAD SCALE
set -euo pipefail
[ -n "${IN_NAMESPACE-}" ] || IN_NAMESPACE=1 exec unshare --net --map-root-user "$0" "$@"
kestrel=$(realpath "$1") lab=$(realpath "$2")
folder=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$folder"' EXIT
cd "$folder"
ip link set lo up
ip route add 224.0.0.0/4 dev lo

"$lab" generate "$3" --out work --scale "$4" --terminals 4 --seconds 160 --tail-seconds 0 --valuations
read -r rate cache < <(python3 -c '
import json, random
schema = json.load(open("work/schema.json")) | {"valuation": json.load(open("work/valuation.json"))}
json.dump(schema, open("schema.json", "w"))
keys = [key for line in list(open("work/records.csv"))[1:] if len(key := line.partition(",")[0]) > 3]
for number in range(6):
    open(f"{number}.csv", "w").writelines(f"{key},1\n" for key in random.Random(number).sample(keys, 500))
link = json.load(open("work/link.json"))
print(link["rate_bits_per_s"], link["terminal_cache_bytes"])')
"$kestrel" create feed --servers 1 --schema schema.json --records work/records.csv --rate "$rate" --cache-bytes "$cache" \
  --overrule multiplier >&2
"$kestrel" local feed >servers.log 2>&1 &
until "$kestrel" status feed/s1/server.toml >/dev/null 2>&1; do sleep 1; done
"$lab" play work --to 127.0.0.1:7400 >play.log 2>&1 &
sleep 5

# Prints the milliseconds that it took. An unconfirmed total ends with a status of its own.
value() {
  local began
  began=$(date +%s%N)
  "$kestrel" value "$1.csv" --config feed/terminal.toml --state state --timeout 120 >"$1.out" 2>"$1.err" || true
  grep -qi 'total' "$1.out" || { cat "$1.err" >&2 && return 1; }
  echo $((($(date +%s%N) - began) / 1000000))
}
"$kestrel" terminal --config feed/terminal.toml --state state >terminal.log 2>&1 &
sleep 0.5
cold=$(value 0)
sleep $((cold < 80000 ? 80 - cold / 1000 : 0))
# Those that wait for the air do so together, so that a run stays short.
readers=()
for number in 1 2 3 4 5; do
  value "$number" >"$number.ms" &
  readers+=($!)
  sleep 1
done
for reader in "${readers[@]}"; do wait "$reader"; done
echo "tuned in, each: $(cat ./[1-5].ms | xargs) ms"
echo "from power-on: $cold ms"
echo "tuned in, slowest: $(sort -n ./[1-5].ms | tail -1) ms"
