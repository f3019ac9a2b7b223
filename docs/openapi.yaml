openapi: 3.1.0
info:
  title: Starling
  version: "1"
  description: >
    The HTTP interface. api.md explains how to use it. For application/x-ndjson, a schema describes one line.
    Lengths count UTF-8 bytes. Under /v1, a URL parameter that is not listed here gets status 400.
    Every path that needs a role also takes the URL parameter space or the header Starling-Space, as spaces.md describes.
    With the header Starling-Client, of up to 64 printable ASCII characters, a caller names itself.

    An unknown or repeated field, a wrong type, NaN, bad UTF-8 and a lone surrogate are errors. So is a null that is not
    allowed here, except in an update or a removal, where it counts as a field that is left out. Blank lines, CRLF, a byte
    order mark, any Content-Type and 7.0 for 7 are accepted. JSON may nest 32 deep, with names of 1,024 bytes and numbers of
    1,000 digits. A request's first line and its headers may have 32 KiB each.

    In a reply, the header Starling-Cluster gives the cluster's id. In a request it names the cluster that is meant, and a
    node of another answers 503. On loopback and without tokens, Host must be localhost or an IP address, which defeats
    DNS rebinding.
servers:
  - url: http://localhost:7000
security:
  - {}
  - token: []
paths:
  /v1/write:
    post:
      operationId: write
      summary: Updates, removes and marks objects. Needs the role write.
      description: >-
        If a node refuses a part of a body, it refuses the rest too, so that a retry keeps the order. Only a chunked body
        without Starling-Sent or Starling-Deadline goes on. In any body, a report that fails gets that object's later
        writes refused, until it has applied.
        A body with a Content-Length gets its reply at its end. If too much of the reply is unread,
        the node takes no more lines, and a last line with only an error says how many it took.
      parameters:
        - name: live
          in: query
          description: False for a file's load, whose delays and refusals then make no result stale.
          schema: {type: boolean, default: true}
        - name: Starling-Dialed
          in: header
          description: >-
            The IP:PORT that the caller has connected to. If that is the node's own and no proxy shows itself, it counts
            as a Starling-May-Repeat of false.
          schema: {type: string}
        - name: Starling-May-Repeat
          in: header
          description: >-
            True from a proxy that repeats requests. The outcome is then unknown wherever it would be refused. False says
            that no other copy exists. The default is true.
          schema: {type: boolean}
        - name: Starling-Sent
          in: header
          description: When this attempt was sent, on the clock of Starling-Time. Its time on the way then counts towards staleness. Send -1 until a reply has told the time.
          schema: {type: integer, format: int64}
        - name: Starling-Deadline
          in: header
          description: On the same clock, when the sender gives this attempt up. Later lines are refused. Needs Starling-Sent.
          schema: {type: integer, format: int64}
        - name: Starling-Held
          in: header
          description: For how many milliseconds the sender has held these writes back for want of credit. That counts towards staleness.
          schema: {type: integer, minimum: 0}
      requestBody:
        content:
          application/x-ndjson:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Update"
                - $ref: "#/components/schemas/Remove"
                - $ref: "#/components/schemas/Mark"
      responses:
        "200":
          description: One line for each write, in order.
          headers:
            Starling-Credit:
              description: Keep no more writes unanswered than the node answers in so many milliseconds. More would only be refused.
              schema: {type: integer}
            Starling-Time:
              description: The cluster's clock, in milliseconds from a start of its own. Every reply of a ready node has it.
              schema: {type: integer, format: int64}
          content:
            application/x-ndjson:
              schema:
                anyOf:
                  - $ref: "#/components/schemas/Outcome"
                  - $ref: "#/components/schemas/Error"
        default: {$ref: "#/components/responses/Error"}
  /v1/query:
    post:
      operationId: query
      summary: Answers a query once. Needs the role read.
      parameters:
        - $ref: "#/components/parameters/Missing"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Query", unevaluatedProperties: false}
      responses:
        "200":
          description: The whole result.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        default: {$ref: "#/components/responses/Error"}
  /v1/queries:
    post:
      operationId: queryAll
      summary: Answers up to 10,000 queries at one snapshot. Needs the role read.
      description: A bad line fails alone. If any query cannot be answered, the whole request gets 503.
      parameters:
        - $ref: "#/components/parameters/Missing"
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/Query", unevaluatedProperties: false}
      responses:
        "200":
          description: One line for each query, in order.
          content:
            application/x-ndjson:
              schema:
                anyOf:
                  - {$ref: "#/components/schemas/Answer"}
                  - {type: object, required: [error], properties: {error: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/watch:
    parameters:
      - name: reports
        in: query
        description: True if a member's report counts as a move even where it changes no position, tag or mark.
        schema: {type: boolean, default: false}
    get:
      operationId: watchOnWebSocket
      summary: The lines of the POST, both ways on a WebSocket, and also {"leaving":true}. Needs the role read.
      responses:
        "101": {description: Each line from the node is one text message.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: watch
      summary: Opens a stream of standing queries. Needs the role read.
      description: The body may be empty, and a chunked one may stay open. Operations take effect in the order sent.
      requestBody: {$ref: "#/components/requestBodies/WatchLines"}
      responses:
        "200":
          description: Lines, until the caller hangs up.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/StreamLine"}
        default: {$ref: "#/components/responses/Error"}
  /v1/watch/{stream}:
    post:
      operationId: steer
      summary: Sends more lines to an open stream, best at the node that opened it. Needs the role read.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: post, in: query, description: A rising number that all copies of one post share., schema: {type: integer, minimum: 1}}
      requestBody: {$ref: "#/components/requestBodies/WatchLines"}
      responses:
        "200":
          description: The stream has the lines. Receipts and errors come on it.
          content:
            application/json:
              schema: {type: object, required: [lines], properties: {lines: {type: integer}}}
        "409": {description: "A post with a higher number has come. Or it has neither number nor Starling-Request-Id, repeats an earlier line, and its sender has closed the connection."}
        default: {$ref: "#/components/responses/Error"}
  /v1/watches:
    get:
      operationId: listWatches
      summary: Gives the space's dearest standing queries, from all gateways. Needs the role admin.
      parameters:
        - {name: sort, in: query, schema: {enum: [cost], default: cost}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 20}}
      responses:
        "200":
          description: Dearest first.
          content:
            application/json:
              schema:
                type: object
                required: [total, watches]
                properties:
                  total: {$ref: "#/components/schemas/Count"}
                  unanswered: {type: array, items: {type: string}, description: The gateways whose queries are missing.}
                  watches: {type: array, items: {$ref: "#/components/schemas/ListedWatch"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/watches/{id}:
    delete:
      operationId: endWatch
      summary: Ends a standing query. Needs the role admin.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Its subscriber gets an error for it.
          content:
            application/json:
              schema: {type: object, properties: {deleted: {const: true}}}
        "404": {description: No gateway has it.}
        default: {$ref: "#/components/responses/Error"}
  /v1/objects/{id}:
    get:
      operationId: getObject
      summary: Gives one object, or 404. Needs the role read.
      description: >-
        Percent-encode the id; a + stays a plus. An object that has expired, was removed or has only marks gets 404, with an
        error that begins with "there is no object". expires is the first snapshot without the object, and markFields names
        the fields that marks have set.
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: absent, in: query, description: Gives an expired object too., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The object.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Object"
                required: [epoch, marks, snapshot]
                properties:
                  expires: {$ref: "#/components/schemas/Snapshot"}
                  absent: {const: expired}
                  markHolders: {type: object, additionalProperties: {type: string}}
                  markFields: {type: array, items: {$ref: "#/components/schemas/FieldName"}}
                  markExpires: {type: object, additionalProperties: {$ref: "#/components/schemas/Snapshot"}}
                  snapshot: {$ref: "#/components/schemas/Snapshot"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fences:
    post:
      operationId: changeFences
      summary: Puts and deletes fences. Needs the role write.
      parameters:
        - {$ref: "#/components/parameters/Sent"}
        - name: seen
          in: query
          description: >-
            Any snapshot that the caller read before its first attempt. A request from before its space was made is refused.
            Once deletions have been forgotten for lack of room, a put from before them is refused too,
            and one with neither this nor Starling-Sent is invalid.
          schema: {type: integer, format: int64, minimum: 0}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/FenceOp"}
      responses:
        "200":
          description: One line for each, in order.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/FenceOutcome"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listFences
      summary: Gives all fences, or those whose shape holds a place. Needs the role read.
      parameters:
        - {name: lon, in: query, schema: {$ref: "#/components/schemas/Lon"}, example: 13.4}
        - {name: lat, in: query, schema: {$ref: "#/components/schemas/Lat"}, example: 52.5}
      responses:
        "200":
          description: One put for each, by name.
          content:
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/FenceOp"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fences/{name}:
    get:
      operationId: getFence
      summary: Gives one fence, or 404. Needs the role read.
      parameters:
        - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Tag"}}
      responses:
        "200":
          description: Its put.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FenceOp"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fences/{name}/members:
    get:
      operationId: members
      summary: Gives who is inside a fence, or 404. Needs the role read.
      description: >-
        It waits until a new fence has met all objects. After an outage, and during leaveAfterSeconds, it may list objects
        that a query does not.
      parameters:
        - $ref: "#/components/parameters/Missing"
        - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Tag"}}
      responses:
        "200":
          description: The objects in order of arrival, each with `entered`.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Answer"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: events
      summary: Streams a channel's events. A cursor that is too old, or another cluster's, gets 410. Needs the role read.
      parameters:
        - {name: channel, in: query, required: true, schema: {$ref: "#/components/schemas/Tag"}}
        - name: after
          in: query
          schema: {type: string}
          description: A cursor, `now`, or `since-TIME` on the clock of the header Starling-Now, which the reply to `now` has. Without it, from the oldest.
      responses:
        "200":
          description: Events, and a progress at least every 100 ms.
          content:
            application/x-ndjson:
              schema: {oneOf: [{$ref: "#/components/schemas/Event"}, {$ref: "#/components/schemas/EventProgress"}]}
        default: {$ref: "#/components/responses/Error"}
  /v1/forwarders:
    post:
      operationId: saveForwarder
      summary: Keeps a reader's place. Needs the role write.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Forwarder"}
      responses:
        "200":
          description: The outcome.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FenceOutcome"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listForwarders
      summary: Gives the places that are kept. Needs the role read.
      responses:
        "200":
          description: The retired ones too.
          content:
            application/json:
              schema: {type: object, properties: {forwarders: {type: array, items: {$ref: "#/components/schemas/Forwarder"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces:
    get:
      operationId: listSpaces
      summary: Gives all spaces with their use. Needs the role admin, and a token without a space.
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema: {type: object, properties: {spaces: {type: array, items: {$ref: "#/components/schemas/Space"}}, version: {type: integer, format: int64}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/spaces/{name}:
    description: Needs the role admin, and a token without a space.
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}}
    put:
      operationId: putSpace
      summary: Makes a space, or replaces all its limits.
      parameters:
        - {$ref: "#/components/parameters/Seen"}
        - {$ref: "#/components/parameters/Sent"}
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SpaceLimits"}
      responses:
        "200": {$ref: "#/components/responses/Space"}
        "409":
          description: >-
            The name has been put or deleted since seen or Starling-Sent. Or the call has neither,
            and would change a space whose name was used before, or its sender has closed the connection.
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getSpace
      summary: Gives one space with its use.
      responses:
        "200": {$ref: "#/components/responses/Space"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSpace
      summary: Removes a space with all its data.
      parameters:
        - {$ref: "#/components/parameters/Seen"}
        - {$ref: "#/components/parameters/Sent"}
        - {name: made, in: query, description: Only the space that this snapshot made. It will do in place of seen., schema: {$ref: "#/components/schemas/Snapshot"}}
      responses:
        "409": {description: As for a put.}
        "200":
          description: No gateway serves it any longer.
          content:
            application/json:
              schema: {type: object, properties: {deleted: {const: true}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/maps:
    get:
      operationId: listMaps
      summary: Gives the space's road maps. Needs the role read.
      responses:
        "200":
          description: By name.
          content:
            application/json:
              schema: {type: object, properties: {maps: {type: array, items: {$ref: "#/components/schemas/Map"}}, version: {type: integer, format: int64}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/maps/{name}:
    description: Needs the role admin.
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}}
      - {$ref: "#/components/parameters/Seen"}
    put:
      operationId: putMap
      summary: Adds or replaces a road map.
      requestBody:
        description: What `starling maps build` has made, of up to 1 GiB.
        content:
          application/octet-stream: {}
      responses:
        "200":
          description: The nodes have it, and every gateway goes by it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Map"}
        "409": {description: "The name has been put or deleted since seen, or else since the call began."}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteMap
      summary: Removes a road map.
      responses:
        "200":
          description: No gateway serves it any longer.
          content:
            application/json:
              schema: {type: object, properties: {deleted: {const: true}}}
        "409": {description: As for a put.}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: status
      summary: Gives the cluster's state. Any token will do.
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}
  /v1/waiting:
    post:
      operationId: tellWaiting
      summary: Says how long a sender's oldest live write has had no outcome. Needs the role write.
      description: >-
        The wait counts towards the staleness of the space, until the sender's next post or for half a second.
        From 100 ms on, post it every 50 ms to several nodes, on connections that carry no writes. It takes `Starling-Sent`.
      parameters:
        - {name: sender, in: query, required: true, description: A random number that stands for the sender., schema: {type: integer, format: int64, minimum: 1}}
        - {name: ms, in: query, description: The wait. 0 withdraws it., schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: The node has noted the wait.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Error"}
  /v1/waiting/writes:
    post:
      operationId: nameWaiting
      summary: Names live writes that wait in their sender, so that only the results which they could change are stale. Needs the role write.
      description: >-
        None of them applies. Once they are taken over, they count for two seconds from the request, or until the cluster has them.
        So leave them out of `/v1/waiting` and `Starling-Held` for 1.5 s, and name those that still wait again after one second, with `ms=1`.
        It takes `Starling-Sent`.
      parameters:
        - {name: ms, in: query, required: true, description: How long the oldest has waited., schema: {type: integer, minimum: 1}}
        - {name: givenUpMs, in: query, description: The sender gave them up so long ago. They count until 10 s after that., schema: {type: integer, minimum: 0}}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {type: string, description: The lines of `/v1/write`.}
      responses:
        "200":
          description: The node has read them. It takes none over before `starling upgrade`, or while it is out of touch.
          content:
            application/json:
              schema: {type: object, required: [takenOver], properties: {takenOver: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources:
    post:
      operationId: vouch
      summary: Says up to when a queue of live writes has been applied. Needs the role write.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [source]
              additionalProperties: false
              properties:
                source: {type: string, description: Up to 256 bytes.}
                snapshot: {type: integer, format: int64, description: That of an earlier reply. Leave it out to get the first.}
                afterMs: {type: integer, description: "The watermark is this long after that reply came, or before it if negative."}
                parts: {type: integer, minimum: 1, maximum: 20000}
                reads: {type: array, items: {type: integer}, description: "The parts vouched for, from 0. Required with parts."}
                noMoreParts: {type: boolean, description: Also vouches for any further parts that are registered.}
                end: {type: boolean, description: Retires the source.}
      responses:
        "200":
          description: The cluster has taken it into account.
          content:
            application/json:
              schema: {type: object, required: [snapshot], properties: {snapshot: {type: integer, format: int64}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/sources/retire:
    post:
      operationId: retireSource
      summary: Stops waiting for a source. Needs the role admin.
      parameters:
        - {$ref: "#/components/parameters/Seen"}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [source], additionalProperties: false, properties: {source: {type: string}}}
      responses:
        "200":
          description: Whether a source of that name was registered.
          content:
            application/json:
              schema: {type: object, required: [retired], properties: {retired: {type: boolean}}}
        "409": {description: The source has been registered anew.}
        default: {$ref: "#/components/responses/Error"}
  /v1/init:
    post:
      operationId: init
      summary: Makes a cluster of new nodes, and changes none that exists. Needs the role admin.
      description: Status 503 says what it still waits for, so call again. Status 409 says why it will not found a cluster.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                replace: {type: array, items: {type: string}, description: The ids of earlier clusters to give up.}
      responses:
        "200":
          description: The node is a member of this cluster.
          content:
            application/json:
              schema:
                type: object
                required: [clusterId, founded]
                properties: {clusterId: {type: string}, founded: {type: boolean}}
        default: {$ref: "#/components/responses/Error"}
  /v1/drain:
    post:
      operationId: drain
      summary: Starts or ends a node's drain. Needs the role admin.
      description: >-
        The node is empty when the status shows it as drained. One that the others cannot do without gets 400, or later a
        drainObstacle in the status.
      parameters:
        - {$ref: "#/components/parameters/Seen"}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [node]
              additionalProperties: false
              properties:
                node: {type: string}
                undo: {type: boolean}
                diskLost: {type: boolean, description: Retires an absent node even if it has a last copy.}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        "409": {description: "It has neither seen nor Starling-Request-Id, and its sender has closed the connection."}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: ready
      summary: Tells whether this node can answer.
      description: With status 503, the header Starling-Unready-Ms says for how long it has been unable to.
      security: []
      responses:
        "200": {description: It can.}
        "503": {$ref: "#/components/responses/Error"}
  /settledz:
    get:
      operationId: settled
      summary: As /readyz, but also 503 until this node has caught up, and whenever no node should be stopped.
      parameters:
        - name: once
          in: query
          description: >-
            For a readiness probe. It waits only for the repair after this node's start, and then no longer fails with
            other nodes. The default is true if User-Agent begins with kube-probe/.
          schema: {type: boolean}
      security: []
      responses:
        "200": {description: 'Without once, any one node may be stopped.'}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics. Needs the role monitor or read.
      responses:
        "200":
          description: The text format.
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
components:
  parameters:
    Seen:
      name: seen
      in: query
      description: >-
        What the caller read before its first attempt: the version of /v1/spaces or /v1/status, or a snapshot from /v1/sources.
        The call changes nothing if its subject has changed since.
      schema: {type: integer, format: int64, minimum: 0}
    Missing:
      name: Starling-Missing
      in: header
      description: Asks for missingMs in each answer.
      schema: {type: boolean}
    Sent:
      name: Starling-Sent
      in: header
      description: As for a write. Without seen, it stands for that.
      schema: {type: integer, format: int64}
  securitySchemes:
    token: {type: http, scheme: bearer}
  requestBodies:
    WatchLines:
      content:
        application/x-ndjson:
          schema:
            oneOf:
              - $ref: "#/components/schemas/Watch"
              - $ref: "#/components/schemas/Unwatch"
              - $ref: "#/components/schemas/Ping"
  responses:
    Error:
      description: 400 bad input, 401 or 403 no access, 404 absent, 413 or 431 too large, 415 compressed, 503 this node cannot answer.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    Space:
      description: The space.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Space"}
    Status:
      description: ClusterStatus of admin.proto, with names in lowerCamelCase.
      content:
        application/json:
          schema:
            type: object
            properties:
              clusterId: {type: string}
              leader: {type: string}
              snapshot: {$ref: "#/components/schemas/Snapshot"}
              problems: {type: array, items: {type: string}}
              stopObstacle: {type: string, description: Why no node should be stopped now. Empty if any one may.}
              level: {type: integer, description: The level in use. Each node has a release and a newestLevel.}
              clockGapMicros:
                type: integer
                format: int64
                description: How far snapshot time is ahead of the voters' clocks. 0 while they agree within a second.
              downtimes:
                type: array
                description: >
                  The latest times in which the cluster could not take writes. Each prolongs, by `to` less `from`, the marks
                  that had not expired by `from`.
                items:
                  type: object
                  properties:
                    from: {$ref: "#/components/schemas/Snapshot"}
                    to: {$ref: "#/components/schemas/Snapshot"}
              nodes: {type: array, items: {type: object}}
              shards: {type: array, items: {type: object}}
              regions: {type: array, items: {type: object}}
  schemas:
    Map:
      type: object
      properties:
        name: {type: string}
        hash: {type: string, description: Stands for its content.}
        profile: {enum: [car, bike, foot]}
        bytes: {type: integer}
        nodesLacking: {type: integer, description: How many running nodes have yet to fetch it.}
        lost: {type: boolean, description: No running node has it.}
        oldRules: {type: boolean, description: "Release 0.8.0 built it, so put its extract again. A node that has yet to fetch the map says false."}
    SpaceLimits:
      type: object
      properties:
        maxIds: {type: integer, format: int64, minimum: 0}
        writesPerSecond: {type: integer, format: int64, minimum: 0}
        standingQueries: {type: integer, format: int64, minimum: 0}
    Space:
      allOf:
        - $ref: "#/components/schemas/SpaceLimits"
        - type: object
          required: [name, use, made]
          properties:
            name: {type: string}
            made: {$ref: "#/components/schemas/Snapshot"}
            use:
              type: object
              properties:
                ids: {type: integer}
                writesPerSecond: {type: integer}
                standingQueries: {type: integer}
                fences: {type: integer}
                refusalsPerSecond: {type: integer}
    Error: {type: object, required: [error], properties: {error: {type: string}}}
    Id: {type: string, minLength: 1, maxLength: 64}
    Name: {type: string, minLength: 1, maxLength: 256}
    Tag: {type: string, minLength: 1, maxLength: 128}
    Tags: {type: array, maxItems: 64, items: {$ref: "#/components/schemas/Tag"}}
    FilterTags: {description: "An empty list sets no condition, so an empty any matches every object.", type: array, maxItems: 256, items: {$ref: "#/components/schemas/Tag"}}
    FieldName: {type: string, minLength: 1, maxLength: 64}
    Count: {type: integer, format: int64, minimum: 0}
    Snapshot: {type: integer, format: int64, description: Microseconds since 1970.}
    Lon: {type: number, minimum: -180, maximum: 180}
    Lat: {type: number, minimum: -90, maximum: 90}
    At: {type: number, description: A trace line's time in milliseconds. The server skips it.}
    Filter:
      type: object
      additionalProperties: false
      properties:
        all: {$ref: "#/components/schemas/FilterTags"}
        any: {$ref: "#/components/schemas/FilterTags"}
        none: {$ref: "#/components/schemas/FilterTags"}
        maxAgeSeconds:
          type: number
          minimum: 0
          description: Not in a fence. An object matches while its ageMs at the snapshot is at most this.
        where:
          type: object
          description: Inclusive ranges, by field. An object without the field does not match.
          maxProperties: 32
          propertyNames: {$ref: "#/components/schemas/FieldName"}
          additionalProperties:
            type: object
            additionalProperties: false
            properties: {min: {type: number}, max: {type: number}}
    Update:
      type: object
      required: [op, id, seq, lon, lat]
      additionalProperties: false
      properties:
        op: {const: update}
        at: {$ref: "#/components/schemas/At"}
        id: {$ref: "#/components/schemas/Id"}
        epoch: {$ref: "#/components/schemas/Count"}
        seq: {$ref: "#/components/schemas/Count"}
        lon: {$ref: "#/components/schemas/Lon"}
        lat: {$ref: "#/components/schemas/Lat"}
        speed: {type: [number, "null"], minimum: -1, description: "Metres a second, stored as 2,000 at most. Null or -1 counts as absent."}
        heading:
          type: [number, "null"]
          minimum: -1
          maximum: 360
          description: >-
            Degrees clockwise from north. Null or -1 counts as absent.
        tags: {$ref: "#/components/schemas/Tags", description: "Replaces the tags. Without it they stay."}
        fields:
          type: object
          description: Replaces the fields that reports have given. Without it they stay.
          maxProperties: 16
          propertyNames: {$ref: "#/components/schemas/FieldName"}
          additionalProperties: {type: number}
        ttlSeconds:
          type: number
          exclusiveMinimum: 0
          maximum: 315360000
          description: >-
            The object is absent after this time, until it reports again. Its tags and marks stay. Like speed and heading,
            this holds for this report only.
        fixTime:
          type: number
          minimum: 0
          description: >-
            When the position was taken, in milliseconds since 1970. ageMs and ttlSeconds count from it, or from the write's
            snapshot if that is earlier. A time that is over ten years off is invalid, though a write that is not live may
            be older.
    Remove:
      type: object
      required: [op, id, seq]
      additionalProperties: false
      properties:
        op: {const: remove}
        at: {$ref: "#/components/schemas/At"}
        id: {$ref: "#/components/schemas/Id"}
        epoch: {$ref: "#/components/schemas/Count"}
        seq:
          $ref: "#/components/schemas/Count"
          description: >-
            A removal that comes late is superseded, but still clears the tags, marks and fields that are older than it.
    Mark:
      type: object
      description: It needs a `key`, unless a `holder` only renews.
      required: [op, id]
      additionalProperties: false
      properties:
        op: {const: mark}
        at: {$ref: "#/components/schemas/At"}
        id:
          $ref: "#/components/schemas/Id"
          description: >-
            A mark may come before the object's first report, and does not renew its expiry.
        key:
          type: string
          minLength: 1
          maxLength: 128
          description: >-
            For ten minutes, a retry with this key on this object gets the first outcome, and a different mark with it is
            invalid. A holder's drop may reuse the key of its claim, unless it sets fields.
        holder:
          type: string
          minLength: 1
          maxLength: 128
          description: >-
            The added marks belong to this holder, and anyone else who adds them gets conflict. With a holder, drop removes
            only that holder's marks, and an absent object gets no new mark.
        renew:
          type: boolean
          description: >-
            With a holder and ttlSeconds, extends the holder's marks (those in add, or else all). It adds and shortens none.
        fields:
          type: object
          description: Sets fields that no report touches. Null drops one.
          maxProperties: 16
          propertyNames: {$ref: "#/components/schemas/FieldName"}
          additionalProperties: {type: [number, "null"]}
        add: {$ref: "#/components/schemas/Tags"}
        drop: {$ref: "#/components/schemas/Tags"}
        if:
          $ref: "#/components/schemas/Filter"
          description: >-
            The mark applies only if this filter matches. An absent object then gets no new mark.
        ttlSeconds:
          type: number
          exclusiveMinimum: 0
          maximum: 315360000
          description: >-
            The added marks expire after this time, not counting outages. Adding a mark again replaces its expiry.
    Outcome:
      type: object
      required: [id, outcome]
      properties:
        id: {type: [string, "null"], description: "Null if it could not be read."}
        outcome: {enum: [applied, duplicate, superseded, conflict, invalid, refused, unknown]}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        epoch: {$ref: "#/components/schemas/Count"}
        seq: {$ref: "#/components/schemas/Count", description: "The stored one, if the write is superseded."}
        expires: {$ref: "#/components/schemas/Snapshot", description: "A holder's marks last at least until then."}
        until:
          $ref: "#/components/schemas/Snapshot"
          description: >-
            An unknown write never applies after this snapshot. It is missing if a proxy may have sent another copy.
        expired: {const: true, description: "The report applied, but its time to live had passed, so the object is absent."}
        reason:
          enum: [absent, filter, holder, forgotten]
          description: >-
            For a conflict, the object is absent, the filter did not match, or the mark is not this holder's. An invalid
            report gets forgotten if its fixTime is from before its id was forgotten.
        retryAfterMs: {type: integer}
        laterMayFit: {const: true, description: "Memory has refused a write to a present object, whose plain reports would apply."}
        olderThanSpace: {const: true, description: "The request may have been sent before its space was made."}
        error: {type: string}
    Query:
      type: object
      description: A nearest query may go with within, which may then have 12,000 corners.
      oneOf: [{required: [nearest]}, {required: [circle]}, {required: [within], not: {required: [nearest]}}, {required: [ids]}]
      examples:
        - {nearest: {of: car-1, k: 1}, filter: {maxAgeSeconds: 60}}
        - nearest: {lon: 13.4, lat: 52.5, k: 1}
          within: {type: Polygon, coordinates: [[[13.3, 52.5015], [13.5, 52.5015], [13.4, 52.6], [13.3, 52.5015]]]}
      properties:
        nearest:
          type: object
          required: [k]
          oneOf: [{required: [lon, lat]}, {required: [of]}]
          additionalProperties: false
          properties:
            of:
              $ref: "#/components/schemas/Id"
              description: This object is the centre, and no member. Not with road or aheadSeconds, nor in a fence.
            lon: {$ref: "#/components/schemas/Lon"}
            lat: {$ref: "#/components/schemas/Lat"}
            k: {type: integer, minimum: 1, maximum: 1000}
            maxMeters: {type: number, minimum: 0}
            road:
              type: object
              description: Ranks by the cheapest way to the place. Not with maxMeters, aheadSeconds or of.
              required: [map, max]
              additionalProperties: false
              properties:
                map: {type: string}
                by: {enum: [seconds, meters], default: seconds}
                max: {type: number, minimum: 0, description: "Up to 1,800 seconds or 30,000 metres."}
        circle:
          type: object
          required: [meters]
          oneOf: [{required: [lon, lat]}, {required: [of]}]
          additionalProperties: false
          properties:
            of: {$ref: "#/components/schemas/Query/properties/nearest/properties/of"}
            lon: {$ref: "#/components/schemas/Lon"}
            lat: {$ref: "#/components/schemas/Lat"}
            meters: {type: number, minimum: 0}
        within:
          type: object
          description: >-
            GeoJSON (RFC 7946), taken as the union of its polygons. Edges are straight in lon and lat, either winding is
            accepted, and the boundary is inside. Heights, foreign members, features without a shape, and lines and points
            beside a polygon in a GeometryCollection are skipped. A hole outside its outer ring is an error, and so are
            holes that take over a second to check, and a crs, at any depth, that names neither WGS 84 nor a datum within a
            few metres of it, such as NAD83 or ETRS89.
          required: [type]
          properties:
            type: {enum: [Polygon, MultiPolygon, Feature, FeatureCollection, GeometryCollection]}
        ids:
          type: array
          minItems: 1
          maxItems: 1000
          items: {$ref: "#/components/schemas/Id"}
          description: >-
            Those of these objects that are present. A standing query by ids always has its moves.
        count: {type: boolean, description: For circle and within. The result is only the number of members.}
        filter: {$ref: "#/components/schemas/Filter"}
        exclude: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Id"}, description: "Ids to leave out."}
        aheadSeconds:
          type: number
          minimum: 0
          maximum: 120
          description: >-
            Each object counts as being where its last report puts it this much later, along the great circle of its
            heading. One that did not report both speed and heading stays where it is. Speeds above 70 m/s count as 70.
        sampleOneIn:
          type: integer
          format: int32
          minimum: 1
          description: >-
            For circle and within. Keeps a fixed pseudo-random one in this many objects.
        include:
          type: array
          items: {enum: [fields, speed, heading]}
          description: >-
            Values to add to each object that has them. In a standing query, a change of one counts as a move, so a circle
            or an area needs moves to keep them current.
    Object:
      type: object
      required: [id, seq, lon, lat, tags, ageMs]
      properties:
        id: {$ref: "#/components/schemas/Id"}
        epoch: {$ref: "#/components/schemas/Count"}
        seq: {$ref: "#/components/schemas/Count"}
        lon: {$ref: "#/components/schemas/Lon", description: "The reported place, with aheadSeconds too."}
        lat: {$ref: "#/components/schemas/Lat"}
        meters:
          type: number
          description: >-
            For nearest and circle, the distance from the centre, to 4 decimals. With aheadSeconds it is that of the
            predicted place. Equal distances rank by the id's UTF-8 bytes.
        roadSeconds: {type: number, description: "A query by road ranks by this or the next, which have 3 decimals."}
        roadMeters: {type: number}
        tags: {$ref: "#/components/schemas/Tags"}
        marks: {$ref: "#/components/schemas/Tags"}
        fields: {type: object, additionalProperties: {type: number}, description: "The 64-bit floats that were sent."}
        speed: {type: number}
        heading: {type: number}
        speedClass:
          type: integer
          description: >-
            0 stands still. 1, 2 and 3 go up to 7, 16 and 33 m/s, and 4 is faster. Without a reported speed, it comes from
            the last two places.
        ageMs:
          type: integer
          format: int64
          description: >-
            From the last report's fixTime, or else the snapshot that applied it, to the result's snapshot.
    Objects: {type: array, items: {$ref: "#/components/schemas/Object"}}
    StaleCause:
      type: object
      description: Why a result is stale. A progress line gives the commonest cause among its stale queries.
      required: [cause]
      properties:
        cause: {type: string, description: "write, source, late, costly or cutOff. There may be further ones."}
        sender: {type: string, description: "The Starling-Client of the write's sender, or the name of the source."}
        id: {type: string, description: That of the write's object. Only an admin is shown it.}
    Center:
      type: [object, "null"]
      description: For a query with of, the report that the result is exact for. Null while that object is absent.
      required: [seq, lon, lat]
      properties:
        epoch: {$ref: "#/components/schemas/Count"}
        seq: {$ref: "#/components/schemas/Count"}
        lon: {$ref: "#/components/schemas/Lon"}
        lat: {$ref: "#/components/schemas/Lat"}
    ListedWatch:
      type: object
      required: [id, name, caller, gateway, state, cores, definition]
      properties:
        id: {type: string, description: A query that its client takes to another stream gets another.}
        name: {$ref: "#/components/schemas/Name"}
        caller: {type: string, description: "Its subscriber's Starling-Client, or empty."}
        gateway: {type: string}
        state: {enum: [starting, fresh, stale]}
        staleBecause: {$ref: "#/components/schemas/StaleCause"}
        cores: {type: number, description: "An estimate of what it takes, or took before it was set aside."}
        definition: {$ref: "#/components/schemas/Query"}
        abridged: {const: true, description: "An area is shown as a rectangle around it, and lists by their first entries."}
    Answer:
      type: object
      required: [snapshot, stale]
      oneOf: [{required: [objects]}, {required: [count]}]
      properties:
        count: {$ref: "#/components/schemas/Count"}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        stale: {type: boolean}
        staleBecause: {$ref: "#/components/schemas/StaleCause"}
        missingMs:
          type: integer
          description: >-
            A fresh answer may lack live writes from so long before its question arrived. It turns stale once that and the
            time since the question left add up to 500 ms.
        center: {$ref: "#/components/schemas/Center"}
        map: {type: string, description: "For a query by road, the hash of the map that it is exact for."}
        offRoad: {const: true, description: Its place is over 200 m from any road.}
        objects: {$ref: "#/components/schemas/Objects"}
    FenceOp:
      type: object
      description: A put needs channel, and one of circle and within. A delete has only the required fields.
      required: [op, fence, version]
      additionalProperties: false
      properties:
        op: {enum: [put, delete]}
        fence: {$ref: "#/components/schemas/Tag"}
        version:
          $ref: "#/components/schemas/Count"
          description: >-
            The highest wins, so a repeat or a late copy changes nothing. An object that stays inside through a change keeps
            its place among the members.
        channel: {$ref: "#/components/schemas/Tag"}
        circle: {$ref: "#/components/schemas/Query/properties/circle"}
        within: {$ref: "#/components/schemas/Query/properties/within"}
        filter: {$ref: "#/components/schemas/Filter"}
        leaveAfterSeconds:
          type: number
          minimum: 0
          maximum: 2592000
          description: >-
            An object that has moved out, has expired or was left behind by a change of the shape, and is back inside within
            this time, never left. The leave comes when the time is up, and describes the first report outside, or the time
            of that change. Until then the object is still among the members. A removal, the fence's deletion, or a change of
            labels, of the filter or of this time, may bring the same leave sooner.
        dwellSeconds:
          type: number
          minimum: 0
          maximum: 2592000
          description: >-
            Gives one dwell event once a visit has lasted this long. An object that is outside or expired by then gets it
            only if it is back before it leaves.
        cross:
          type: boolean
          description: >-
            Gives a cross event when the straight line between two successive fixes outside passes through.
    FenceOutcome:
      type: object
      required: [outcome]
      properties:
        fence: {type: [string, "null"]}
        outcome: {enum: [applied, duplicate, superseded, invalid, refused, unknown]}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        version: {type: integer, format: int64, description: "The stored one, if superseded."}
        retryAfterMs: {type: integer}
        error: {type: string}
    Event:
      type: object
      required: [cursor, snapshot, fence, id, event, reason, seq, lon, lat, time]
      properties:
        cursor: {type: string}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        fence: {type: string}
        id: {$ref: "#/components/schemas/Id"}
        event: {enum: [enter, leave, dwell, cross]}
        reason: {enum: [moved, filter, expired, removed, fence], description: "It is fence when the fence was put, changed or deleted."}
        epoch: {$ref: "#/components/schemas/Count"}
        seq: {$ref: "#/components/schemas/Count"}
        lon: {$ref: "#/components/schemas/Lon"}
        lat: {$ref: "#/components/schemas/Lat"}
        time:
          type: integer
          format: int64
          description: >-
            The report's fixTime, or else the snapshot's time, in milliseconds since 1970. The order of events and all waits
            go by snapshots, not by this. It is never less than entered.
        entered: {type: integer, format: int64, description: The time of the visit's enter.}
    EventProgress:
      type: object
      required: [cursor, progress, stale]
      properties: {cursor: {type: string}, progress: {$ref: "#/components/schemas/Snapshot"}, stale: {type: boolean}}
    Forwarder:
      type: object
      description: The highest version wins, and within it the latest cursor.
      required: [name, channel]
      additionalProperties: false
      properties:
        name: {$ref: "#/components/schemas/Tag"}
        channel: {$ref: "#/components/schemas/Tag"}
        version: {$ref: "#/components/schemas/Count"}
        cursor: {type: string}
        retired: {type: boolean}
    Watch:
      $ref: "#/components/schemas/Query"
      required: [op, query]
      unevaluatedProperties: false
      properties:
        op: {const: watch}
        at: {$ref: "#/components/schemas/At"}
        query: {$ref: "#/components/schemas/Name"}
        version:
          $ref: "#/components/schemas/Count"
          description: >-
            Echoed in results. One below the present version is an error. The default is 0.
        moves:
          type: boolean
          description: >-
            For circle and within. Also sends members whose position, tags, marks or included values have changed.
        changes:
          type: boolean
          description: >-
            After the first result, sends entered, moved and left in place of objects. It makes no difference to a count.
    Unwatch:
      type: object
      required: [op, query]
      additionalProperties: false
      properties:
        op: {const: unwatch}
        at: {$ref: "#/components/schemas/At"}
        query: {$ref: "#/components/schemas/Name"}
    Ping:
      type: object
      required: [op, token]
      additionalProperties: false
      properties:
        op: {const: ping}
        at: {$ref: "#/components/schemas/At"}
        token: {$ref: "#/components/schemas/Count"}
    StreamLine:
      type: object
      oneOf:
        - required: [stream]
        - required: [query, accepted]
        - required: [query, snapshot, stale, objects]
        - required: [query, snapshot, stale, entered, moved, left]
        - required: [query, snapshot, stale, count]
        - required: [leaving]
        - required: [progress, stale, except]
        - required: [error]
      properties:
        stream: {type: string}
        query: {type: [string, "null"]}
        version: {type: integer, format: int64}
        accepted:
          const: true
          description: >-
            Nothing more is said of the query that was replaced. Progress says nothing of the new one until its first
            result. An unwatch gets no receipt.
        leaving:
          const: true
          description: >-
            Only on a WebSocket. The gateway is being drained, so open another stream, and close this one when that has its
            results.
        noRoom: {const: true, description: "With an error. The query is valid but this node is full or lacks its map, so try another, or later."}
        soon: {const: true, description: "With `noRoom`. The map is on its way to this node, so keep asking."}
        map: {type: string, description: "For a query by road, the hash of the map that the result is exact for."}
        offRoad: {const: true, description: Its place is over 200 m from any road.}
        count: {$ref: "#/components/schemas/Count"}
        snapshot: {$ref: "#/components/schemas/Snapshot"}
        stale: {type: boolean}
        staleBecause: {$ref: "#/components/schemas/StaleCause"}
        objects: {$ref: "#/components/schemas/Objects"}
        center: {$ref: "#/components/schemas/Center"}
        entered: {$ref: "#/components/schemas/Objects"}
        moved: {$ref: "#/components/schemas/Objects"}
        left: {type: array, items: {$ref: "#/components/schemas/Id"}}
        progress:
          $ref: "#/components/schemas/Snapshot"
          description: >-
            No query, other than those in except, has an unsent change up to this snapshot.
        except: {type: array, items: {$ref: "#/components/schemas/Name"}}
        everywhere: {type: boolean, description: "Results are stale at every node, so moving to another would not help."}
        pong:
          $ref: "#/components/schemas/Count"
          description: >-
            The newest token for which this progress covers every live write that had reached a gateway's machine before
            that ping was sent, except those that end as refused or unknown. A pong also waits up to 500 ms for the retries
            of those, and for the sources to get that far.
        error:
          type: string
          description: >-
            With query, one line was bad, and the stream goes on with that query as it was. Or else that query has been
            ended, by an admin or with its map. By itself, this is the last line, and says why the node has ended the stream.
