#!/bin/sh
# Reports two cars, asks for the nearest, claims one, looks it up and watches. Usage: tour.sh [HOST:PORT]
set -eu
api=http://${1:-127.0.0.1:7000}/v1

# During a failover a node answers 503, or a write is "refused" or "unknown". To send it again is always safe.
call() { curl --silent --show-error --fail-with-body --retry 6 "$@"; }
post() { call --data-binary @- "$api/$1"; }
write() {
  lines=$(cat)
  while true; do
    reply=$(echo "$lines" | post write)
    echo "$reply" | grep -qE '"outcome":"(refused|unknown)"' || break
    sleep 0.2
  done
  echo "$reply"
}

# Sequence numbers must rise and claim keys must differ, also from one run of this script to the next.
now=$(date +%s)

write <<JSON
{"op":"update","id":"curl-1","seq":$now,"lon":2.3522,"lat":48.8566,"tags":["free"],"ttlSeconds":60}
{"op":"update","id":"curl-2","seq":$now,"lon":2.3601,"lat":48.8600,"tags":["free"],"ttlSeconds":60}
JSON

post query <<JSON
{"nearest":{"lon":2.35,"lat":48.85,"k":2,"maxMeters":5000},"filter":{"all":["free"]}}
JSON

# Two rides want the same car. One line says "applied" and the other "conflict".
write <<JSON
{"op":"mark","id":"curl-1","add":["claimed"],"holder":"ride-a","if":{"all":["free"]},"ttlSeconds":30,"key":"ride-a-$now"}
{"op":"mark","id":"curl-1","add":["claimed"],"holder":"ride-b","if":{"all":["free"]},"ttlSeconds":30,"key":"ride-b-$now"}
JSON

call "$api/objects/curl-1"

# A watch streams until its caller hangs up, here after the first result.
curl --silent --no-buffer --retry 6 --data-binary @- "$api/watch" <<JSON | grep -m 1 '"objects"'
{"op":"watch","query":"rider","nearest":{"lon":2.35,"lat":48.85,"k":2,"maxMeters":5000},"filter":{"none":["claimed"]}}
JSON

# Renew, then release. Neither can touch the claim of a later ride.
write <<JSON
{"op":"mark","id":"curl-1","holder":"ride-a","renew":true,"ttlSeconds":30}
{"op":"mark","id":"curl-1","holder":"ride-a","drop":["claimed"],"key":"release-a-$now"}
JSON
