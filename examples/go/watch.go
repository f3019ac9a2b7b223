// Reports a car, watches the nearest over HTTP, and pings to learn that the result is fresh.
// Usage: go run watch.go [HOST:PORT]
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"time"
)

var api = "http://127.0.0.1:7000/v1/"

// The fields of all the lines that this program reads.
type line struct {
	Outcome, Stream, Error string
	Stale                  bool
	Except                 []string
	Pong                   int64
	Objects                []struct {
		ID     string
		Meters float64
	}
}

func main() {
	if len(os.Args) > 1 {
		api = "http://" + os.Args[1] + "/v1/"
	}
	write(fmt.Sprintf(`{"op":"update","id":"go-1","seq":%d,"lon":139.7,"lat":35.661,"ttlSeconds":60}`, time.Now().UnixMilli()))

	stream := post("watch", `{"op":"watch","query":"rider","nearest":{"lon":139.7,"lat":35.66,"k":5,"maxMeters":900}}`)
	defer stream.Close()
	start := time.Now()
	var result line
	for lines := json.NewDecoder(stream); ; {
		next := read(lines)
		switch {
		case next.Stream != "":
			go ping(next.Stream, start)
		case next.Objects != nil:
			result = next
		case next.Pong != 0 && result.Objects != nil && !next.Stale && len(next.Except) == 0:
			// A result is fresh while the newest answered ping is at most 500 ms old.
			if time.Since(start).Microseconds()-next.Pong <= 500_000 {
				for _, car := range result.Objects {
					fmt.Printf("%s at %.0f m\n", car.ID, car.Meters)
				}
				return
			}
		}
	}
}

// Each token is the time at which it was sent.
func ping(stream string, start time.Time) {
	for range time.Tick(100 * time.Millisecond) {
		reply := post("watch/"+stream, fmt.Sprintf(`{"op":"ping","token":%d}`, time.Since(start).Microseconds()))
		read(json.NewDecoder(reply))
		reply.Close()
	}
}

// To send a write again is always safe.
func write(update string) {
	for {
		reply := post("write", update)
		var result line
		err := json.NewDecoder(reply).Decode(&result)
		reply.Close()
		if result.Outcome == "invalid" {
			log.Fatal(result.Error)
		} else if err == nil && result.Outcome != "refused" && result.Outcome != "unknown" {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// During a failover a node answers 503.
func post(path, body string) io.ReadCloser {
	for {
		reply, err := http.Post(api+path, "application/x-ndjson", strings.NewReader(body))
		if err != nil {
			log.Fatal(err)
		} else if reply.StatusCode != http.StatusServiceUnavailable {
			return reply.Body
		}
		reply.Body.Close()
		time.Sleep(200 * time.Millisecond)
	}
}

func read(lines *json.Decoder) (next line) {
	if err := lines.Decode(&next); err != nil {
		log.Fatal(err)
	} else if next.Error != "" {
		log.Fatal(next.Error)
	}
	return next
}
