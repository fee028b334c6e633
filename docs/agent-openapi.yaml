openapi: 3.0.3
info:
  title: Tieline agent API
  version: "1"
  description: |
    An agent serves this API to the company that runs it. Loads, offers, ramp rates,
    telemetry, stores, outages, ratings and interface limits go in, and the set points and prices in force come out. The agent has verified
    those itself, and needs no replica to answer. `examples/python/control.py` is a client.

    **Access.** Each region has its own tokens. One from its `read_tokens` allows
    every GET. PUT and DELETE need one from its `write_tokens` or `admin_tokens`, or
    the file `token` in its folder. Off
    loopback the API needs TLS. In a browser, `/` leads to the region's console.

    Names of fields are in small letters. An unknown field or query parameter gets 400.
    Power is in MW, money in $/h, and prices in $/MWh.
servers:
  - url: /
security: [{bearer: []}]

paths:
  /v1/regions/{region}/inputs:
    get:
      operationId: listInputs
      summary: All that the agent holds of what this API was given, by interval
      description: Of intervals long past it keeps only what later ones have not overruled.
      parameters: [{$ref: "#/components/parameters/region"}]
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [interval, inputs]
                  properties: {interval: {type: integer}, inputs: {$ref: "#/components/schemas/Inputs"}}
        "400": {$ref: "#/components/responses/Query"}
        "401": {$ref: "#/components/responses/Token"}
        "404": {$ref: "#/components/responses/Region"}
        "503": {$ref: "#/components/responses/Unread"}
    delete:
      operationId: discardInputs
      summary: Discard all inputs, if the agent cannot read them
      description: |
        The agent allows this only while `inputs.problem` advises it. The region
        then sits out until each list in `inputs.awaited` has been given again. A file counts once it has been written anew.
      parameters: [{$ref: "#/components/parameters/region"}]
      responses:
        "204": {description: They are gone.}
        "400": {description: "The inputs can be read, and stay.", content: &error {application/json: {schema: {$ref: "#/components/schemas/Error"}}}}
        "401": {$ref: "#/components/responses/Token"}
        "403": {$ref: "#/components/responses/ReadOnly"}
        "404": {$ref: "#/components/responses/Region"}
        "503": {description: Too few replicas have stored the change. It may have been made. Try again., content: *error}

  /v1/regions/{region}/inputs/{interval}:
    put:
      operationId: putInputs
      summary: Change loads, offers, ramp rates, outages, ratings or interface limits from an interval on, and give its telemetry
      description: |
        The inputs are for the equipment that the region will have in that interval, if an amendment is waiting.
        What is not mentioned stays as it is, except for telemetry and energy. Each list in the body replaces
        that list of the interval, and leaves the others alone. So a feed of loads does not cancel a planned
        outage, and repeating a request is harmless. A dispatch calls the region stale in any
        interval that has no `loads` of its own, so put `{}` or `"loads": []` if they have not changed.

        **204 means that the replicas keep the change,** encrypted, so that it outlasts the agent's disk, and that every dispatch which covers the
        region from that interval on has it. If they have not stored it within 20 s, the answer is 503 and says "not confirmed". The change then may
        or may not hold. Repeat the request until it gets 204.

        **After a start** a request waits, within the same 20 s, for the agent to read its inputs back and catch up. If an interval had opened before
        the start, an earlier run may have bid it. A change for it then gets 409 or 503, and a mere repeat waits for its outcome.
        In a region with a standby, the same holds after a start or a takeover in the 5 s before the opening.
        A repeat for an interval that is over four intervals old gets 409.

        **If even the replicas have lost inputs,** the region sits out, `inputs.problem` says so, and `inputs.awaited` names the lists that it waits for.
        Send each with all that is in force, in a request with no `after`, and `[]` for a list that you do not use. The loads need at least one bus.

        In a laboratory's pool that runs on demand, an interval opens as soon as the one before has its outcome and this one has any inputs at all.
        So put all its lists in one request there.
      parameters:
        - {$ref: "#/components/parameters/region"}
        - {$ref: "#/components/parameters/interval"}
        - name: after
          in: query
          schema: {$ref: "#/components/schemas/When"}
          description: The last earlier interval that was given inputs, if these are only changes to those. The agent then says if it lacks them.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Inputs"}}}}
      responses:
        "202": {description: "This copy follows. It holds them in memory, and bids them only if it comes to speak and the vault lacks them. Repeat the request at either copy until one answers 204.", content: *error}
        "204":
          description: The replicas keep them.
          headers:
            Tieline-Warning: {description: "One for each entry about retired equipment, which does not count, and for each reading of telemetry that its unit could not have reached. That is bid unless you put another, or it is far outside the unit's range.", schema: {type: string}}
        "400": {description: "They are not valid, or the body is over 16 MiB. The last good ones stay.", content: *error}
        "401": {$ref: "#/components/responses/Token"}
        "403": {$ref: "#/components/responses/ReadOnly"}
        "404": {$ref: "#/components/responses/Region"}
        "409": {description: "The interval has already opened with other data, or the agent cannot read its inputs.", content: *error}
        "412": {description: "The agent lacks the inputs of `after`, or waits for the lists that the error names. Send everything again, without it.", content: *error}
        "422": {description: "An input is beyond the pool's offer cap or floor, or `max_load_mw` or another bound in the agent's config.json, and the last good inputs stay.", content: *error}
        "503": {description: "Too few replicas have stored the change, or the agent has just started. The change may have been made. Try again.", content: *error}
        "507": {description: "The agent holds all the plans that it has room for: 4,096 intervals, 16 MiB, or its quota at the replicas. Room is kept for removals and the next two intervals. In the last eighth of the quota a list can change only three times in an interval, except to switch equipment.", content: *error}
    get:
      operationId: getInputs
      summary: Read an interval's inputs back
      description: That may be any interval, however long past.
      parameters: [{$ref: "#/components/parameters/region"}, {$ref: "#/components/parameters/interval"}, {$ref: "#/components/parameters/commitment"}]
      responses:
        "200": {description: "As they were bid, or else as they stand.", content: {application/json: {schema: {$ref: "#/components/schemas/IntervalInputs"}}}}
        "400": {description: "That is no interval, or the query is wrong.", content: *error}
        "410": {description: "Nobody has them any more: they are from before format 3, or the agent has lost its disk and the replicas no longer keep them.", content: *error}
        "503": {$ref: "#/components/responses/Unread"}
        "401": {$ref: "#/components/responses/Token"}
        "404": {$ref: "#/components/responses/Region"}
    delete:
      operationId: deleteInputs
      summary: Take back all that was put for an interval
      description: What earlier intervals and the files say then holds.
      parameters: [{$ref: "#/components/parameters/region"}, {$ref: "#/components/parameters/interval"}]
      responses: &deleted
        "202": {description: "This copy follows. It has dropped what it held, and the replicas keep what the speaker was given. Send the request there too.", content: *error}
        "204": {description: "They are gone for good, or never were there."}
        "400": {description: "That is no interval or list, the request has a query or a body, or an interface's limits would then cross.", content: *error}
        "401": {$ref: "#/components/responses/Token"}
        "403": {$ref: "#/components/responses/ReadOnly"}
        "404": {$ref: "#/components/responses/Region"}
        "409": {description: The interval has already opened., content: *error}
        "422": {description: "The files' rows for that interval would then hold, and are beyond a bound in the agent's config.json. Mend those first.", content: *error}
        "503": {description: "Too few replicas have stored the change, or the agent has just started. The change may have been made. Try again.", content: *error}

  /v1/regions/{region}/inputs/{interval}/{list}:
    delete:
      operationId: deleteList
      summary: Take back one list, such as a planned outage
      parameters:
        - {$ref: "#/components/parameters/region"}
        - {$ref: "#/components/parameters/interval"}
        - {name: list, in: path, required: true, schema: {type: string, enum: [loads, offers, curves, ramps, telemetry, outages, ratings, interfaces, interchange, links, reserves, obligations, flows, stores, energy, worth]}}
      responses: *deleted

  /v1/regions/{region}/dispatch:
    get:
      operationId: getDispatch
      summary: The region's set points and prices in force
      parameters: [{$ref: "#/components/parameters/region"}]
      responses:
        "200": {description: What holds now., content: {application/json: {schema: {$ref: "#/components/schemas/Dispatch"}}}}
        "400": {$ref: "#/components/responses/Query"}
        "401": {$ref: "#/components/responses/Token"}
        "404": {$ref: "#/components/responses/Region"}

  /v1/regions/{region}/stream:
    get:
      operationId: streamDispatch
      summary: The same, each time that it changes, as server-sent events
      description: |
        Each event is a `dispatch`, with a `Dispatch` as its data. The first comes at once,
        and another whenever an interval is committed or `caught_up` or `connected` changes. A set point replaces
        the one before, so a reader that is slow, or that connects again, gets only the newest.
        An idle stream sends a comment every 15 s. Take a longer silence for a dead connection.
      parameters: [{$ref: "#/components/parameters/region"}]
      responses:
        "200": {description: The stream., content: {text/event-stream: {}}}
        "400": {$ref: "#/components/responses/Query"}
        "401": {$ref: "#/components/responses/Token"}
        "404": {$ref: "#/components/responses/Region"}

  /v1/regions/{region}/detail:
    get:
      operationId: getDetail
      summary: The dispatch beside the region's offers, loads, ties, links and rejected inputs
      parameters: [{$ref: "#/components/parameters/region"}]
      responses:
        "200": {description: What the console's page "My region" shows., content: {application/json: {schema: {$ref: "#/components/schemas/Detail"}}}}
        "400": {$ref: "#/components/responses/Query"}
        "401": {$ref: "#/components/responses/Token"}
        "404": {$ref: "#/components/responses/Region"}

  /v1/regions/{region}/outlook:
    get:
      operationId: getOutlook
      summary: What is expected of the region in the intervals to come
      description: |
        **These are not set points:** see `docs/outlook.md`. Each interval that has no outcome yet has the newest advice that
        this agent has taken part in since it started. A standby that follows has none.
      parameters: [{$ref: "#/components/parameters/region"}]
      responses:
        "200":
          description: The list is in the order of the intervals, and may be short or empty.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [region, committed, asked, shares_plans, shares_offers, advisory]
                properties:
                  region: {type: integer}
                  committed: {type: integer, description: The newest interval that has its outcome here.}
                  asked: {type: integer, description: How many advisory intervals the pool asks for. It is 0 if the pool has no outlook.}
                  shares_plans: {type: boolean}
                  shares_offers: {type: boolean}
                  advisory: {type: array, maxItems: 12, items: {$ref: "#/components/schemas/Advice"}}
        "400": {$ref: "#/components/responses/Query"}
        "401": {$ref: "#/components/responses/Token"}
        "404": {$ref: "#/components/responses/Region"}

  /v1/regions/{region}/exports/{interval}:
    get:
      operationId: exportInputs
      summary: All that the region bid in a past interval, as a file that anyone can check
      description: "`tieline verify` and `tieline solve` take it: see `docs/settlement.md`."
      parameters: [{$ref: "#/components/parameters/region"}, {$ref: "#/components/parameters/interval"}, {$ref: "#/components/parameters/commitment"}]
      responses:
        "200":
          description: The opening of the commitment, and the region.json that its text names.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [kind, salt, text, region_file]
                properties: {kind: {type: string, enum: [inputs]}, salt: {type: string}, text: {type: string}, region_file: {type: string, format: byte}}
        "401": {$ref: "#/components/responses/Token"}
        "404": {$ref: "#/components/responses/Region"}
        default: {description: "400 if the interval has not opened, 410 if the agent lacks its bid or that file, and 503 if it cannot tell yet.", content: {application/json: {schema: {type: object}}}}

  /v1/regions/{region}/statement:
    get:
      operationId: getStatement
      summary: The region's MWh and dollars by unit, bus and tie
      description: This is the public API's `/v1/statement` with each bus's load, from dispatches that the agent has verified.
      parameters:
        - {$ref: "#/components/parameters/region"}
        - {name: from, in: query, required: true, schema: {type: string}, description: "The first interval, or when it opens."}
        - {name: to, in: query, required: true, schema: {type: string}, description: "The last interval, or when it ends."}
        - {name: view, in: query, schema: {type: string, enum: [csv, spreadsheet]}}
      responses:
        "200": {description: The public API's `Statement`., content: {application/json: {schema: {type: object}}, text/csv: {}}}
        "401": {$ref: "#/components/responses/Token"}
        default: {description: As in the public API., content: {application/json: {schema: {type: object}}}}

  /v1/openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: This file
      security: []
      responses:
        "200": {description: This file., content: {application/yaml: {}}}

  /metrics:
    get:
      operationId: getMetrics
      summary: Metrics for Prometheus
      description: |
        They are the whole process's, and a token of any of its regions opens them. As at a replica,
        a caller on the same machine needs none only in a trial: every replica is on loopback, and the agent lists no tokens.
      responses:
        "401": {$ref: "#/components/responses/Token"}
        "200": {description: The text format., content: {text/plain: {}}}

  /readyz:
    get:
      operationId: ready
      summary: Whether every agent of this process can take part in an interval
      security: []
      responses:
        "200": {description: They can., content: {text/plain: {}}}
        "503": {description: "Some have not caught up with a majority of replicas, have waited 10 s for an input to be confirmed, have no file with the enrolled equipment, or sat out the last interval and still cannot bid. One whose vault an enrolment has just begun anew is ready while it awaits its inputs.", content: *error}

  /livez:
    get:
      operationId: live
      summary: Whether the process is up
      security: []
      responses:
        "200": {description: It is., content: {text/plain: {}}}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    region: {name: region, in: path, required: true, schema: {type: integer, minimum: 1}}
    interval: {name: interval, in: path, required: true, schema: {$ref: "#/components/schemas/When"}}
    commitment:
      name: commitment
      in: query
      description: The region's `inputs_commitment` in that interval's dispatch. Only an agent that never saw that, and can read no replica's API, needs it. That one answers 503 without.
      schema: {$ref: "#/components/schemas/Hash"}
  responses:
    Query: {description: "The request has a query, and takes none.", content: *error}
    Unread: {description: The agent is still reading its inputs back from the replicas. Try again., content: *error}
    ReadOnly: {description: The token may only read., content: *error}
    Token: {description: The token is not this region's., content: *error}
    Region: {description: This process does not serve that region., content: *error}

  schemas:
    Error: {type: object, additionalProperties: false, required: [error], properties: {error: {type: string}}}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Time: {type: string, format: date-time}
    When:
      description: |
        An interval's number, or a time in RFC 3339 with an offset. A GET takes any time, and answers for the interval that was running then.
        A change needs the very time at which its interval opens.
      anyOf: [{type: integer, minimum: 0}, {type: string}]
      example: "2027-03-01T14:05:00-05:00"

    Curve:
      type: array
      description: Neither MW nor price ever falls. The price is linear between points, and flat beyond the ends. Two points with one MW make a step.
      minItems: 1
      maxItems: 64
      items: {type: object, additionalProperties: false, required: [mw, price], properties: {mw: {type: number}, price: {type: number}}}

    Bound:
      description: In MW. Here 0 is a limit, and an infinity is none.
      oneOf: [{type: number}, {type: string, enum: ["-Inf", "Inf"]}]

    IntervalInputs:
      type: object
      additionalProperties: false
      required: [interval, opened, given, in_force]
      properties:
        interval: {type: integer}
        opens: {$ref: "#/components/schemas/Time"}
        opened: {type: boolean, description: They can no longer change.}
        given: {description: "What was put for this very interval, or null.", anyOf: [{$ref: "#/components/schemas/Inputs"}, {type: object, nullable: true, enum: [null]}]}
        in_force:
          description: "Every change to the region's file that holds in the interval: those of earlier intervals too, and of the files."
          allOf: [{$ref: "#/components/schemas/Inputs"}]
        opening:
          type: object
          description: |
            Given if the agent has made a bid in the interval. If `commitment` is the region's `inputs_commitment` in the dispatch, `salt` and `text` prove
            to anyone what it bid. They tell nothing of other intervals. docs/inputs.md says how to check them.
          additionalProperties: false
          required: [commitment, salt, text]
          properties:
            commitment: {$ref: "#/components/schemas/Hash"}
            salt: {$ref: "#/components/schemas/Hash"}
            text: {type: string, description: "JSON with the `region`, the `interval`, the SHA-256 of its `region_file`, and `in_force` as `inputs`."}
        bid_lost: {type: boolean, description: "The agent does not have what was bid, which may differ from `in_force`. The interval is from before format 3, or the bid never reached the replicas, and is not on this disk."}

    Reference:
      description: |
        A bus, generator or branch, by its number or by its name in the region's file. Capitals do not count, and
        `Harbour (101-2)` may also be called `Harbour` or `101-2`. A name that two things share is an error.
        Inputs are stored, and read back, by number.
      oneOf: [{type: integer}, {type: string}]

    Inputs:
      type: object
      description: No list may have two entries for one bus, generator, branch or interface.
      additionalProperties: false
      properties:
        loads:
          type: array
          items: {type: object, additionalProperties: false, required: [bus, mw], properties: {bus: {$ref: "#/components/schemas/Reference"}, mw: {type: number}}}
        offers:
          type: array
          description: |
            An offer changes a generator's limits, its cost or its status, and what it leaves out stays as it is.
            Producing P MW costs c2·P² + c1·P an hour, and a constant that the region's file gives.
          items:
            type: object
            additionalProperties: false
            required: [gen]
            minProperties: 2
            allOf:
              - anyOf: [{required: [pmin, pmax]}, {not: {anyOf: [{required: [pmin]}, {required: [pmax]}]}}]
              - anyOf: [{required: [c2, c1]}, {not: {anyOf: [{required: [c2]}, {required: [c1]}]}}]
            properties:
              {gen: {$ref: "#/components/schemas/Reference"}, pmin: {type: number}, pmax: {type: number}, c2: {type: number}, c1: {type: number},
               status: {type: boolean, description: "True puts the unit in service, and false takes it out."}}
        curves:
          type: array
          description: A curve replaces a generator's cost, even a c2 and c1 of the same interval. It sets no limits.
          items: {type: object, additionalProperties: false, required: [gen, points], properties: {gen: {$ref: "#/components/schemas/Reference"}, points: {$ref: "#/components/schemas/Curve"}}}
        ramps:
          type: array
          description: In MW a minute; 0 means no limit. They count only if the pool's settings have `ramp_minutes`.
          items:
            type: object
            additionalProperties: false
            required: [gen, up, down]
            properties: {gen: {$ref: "#/components/schemas/Reference"}, up: {type: number, minimum: 0}, down: {type: number, minimum: 0}}
        telemetry:
          type: array
          description: A generator's measured output, from which it ramps in this interval alone. Without it, it ramps from the dispatch in force.
          items: {type: object, additionalProperties: false, required: [gen, mw], properties: {gen: {$ref: "#/components/schemas/Reference"}, mw: {type: number}}}
        outages:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [branch, status]
            properties: {branch: {$ref: "#/components/schemas/Reference"}, status: {type: boolean, description: True puts it back in service.}}
        ratings:
          type: array
          description: The normal and the emergency rating, in MW. One that is left out stays, and 0 means no limit. Of a tie's two ends, the lower holds.
          items:
            type: object
            additionalProperties: false
            required: [branch]
            minProperties: 2
            properties: {branch: {$ref: "#/components/schemas/Reference"}, rate_a: {type: number, minimum: 0}, rate_c: {type: number, minimum: 0}}
        links:
          type: array
          description: This end's status, limits and ramp rate (MW a minute, or 0 for none) for HVDC links. What is left out stays. The limits may not cross, now or later.
          items:
            type: object
            additionalProperties: false
            required: [link]
            minProperties: 2
            properties: {link: {type: integer}, status: {oneOf: [{type: boolean}, {type: integer, enum: [0, 1]}]}, min_mw: {type: number}, max_mw: {type: number}, ramp: {type: number, minimum: 0}}
        reserves:
          type: array
          description: A generator offers up to `mw` of a product, at a `price` in $/MWh. What is left out stays, and both are 0 at first.
          items:
            type: object
            additionalProperties: false
            required: [gen, product]
            minProperties: 3
            properties: {gen: {$ref: "#/components/schemas/Reference"}, product: {type: integer}, mw: {type: number, minimum: 0}, price: {type: number, minimum: 0}}
        obligations:
          type: array
          description: The region's part of a zone's requirement for a product. Zone 0 is the whole pool.
          items:
            type: object
            additionalProperties: false
            required: [zone, product, mw]
            properties: {region: {type: integer}, zone: {type: integer}, product: {type: integer}, mw: {type: number, minimum: 0}}
        flows:
          type: array
          description: The point about which a line's losses, or those of this end of a tie, are worked out. Move it about a fifth of the way to the newest flow in each interval.
          items:
            type: object
            additionalProperties: false
            required: [branch, mw]
            properties: {branch: {$ref: "#/components/schemas/Reference"}, mw: {type: number}}
        stores:
          type: array
          description: |
            Makes a generator a store, as `stores.md` describes, with these bounds on its energy and these efficiencies.
            Its first entry needs all four, and later what is left out stays. An efficiency may be 0 only if all four are, which ends the store.
            Its limits must allow 0 MW, and its curve have at most 30 points.
          items:
            type: object
            additionalProperties: false
            required: [gen]
            minProperties: 2
            properties:
              {gen: {$ref: "#/components/schemas/Reference"}, min_mwh: {type: number, minimum: 0}, max_mwh: {type: number, minimum: 0},
               charge: {type: number, minimum: 0, maximum: 1}, discharge: {type: number, minimum: 0, maximum: 1}}
        energy:
          type: array
          description: A store's measured energy as this interval opens, for this interval alone. Without it, that follows from the last dispatch that covered the region.
          items: {type: object, additionalProperties: false, required: [gen, mwh], properties: {gen: {$ref: "#/components/schemas/Reference"}, mwh: {type: number}}}
        worth:
          type: array
          description: What one more MWh is worth to a store, in $/MWh, when it holds `mwh`. That never falls, and `price` never rises. The worth is 0 at first.
          items:
            type: object
            additionalProperties: false
            required: [gen, points]
            properties:
              gen: {$ref: "#/components/schemas/Reference"}
              points:
                type: array
                minItems: 1
                maxItems: 30
                items: {type: object, additionalProperties: false, required: [mwh, price], properties: {mwh: {type: number}, price: {type: number}}}
        interchange:
          type: array
          description: The scheduled net export of each network outside the pool of which the region holds a gateway. Every such member gives the whole figure, and its agent takes its own gateways' shares.
          items: {type: object, additionalProperties: false, required: [network, export_mw], properties: {network: {type: integer}, export_mw: {type: number}}}
        interfaces:
          type: array
          description: Limits for interfaces that the region's file lists. One that is left out stays. The two may not cross, now or in a later interval.
          items:
            type: object
            additionalProperties: false
            required: [interface]
            minProperties: 2
            properties: {interface: {type: integer}, min_mw: {$ref: "#/components/schemas/Bound"}, max_mw: {$ref: "#/components/schemas/Bound"}}

    Dispatch:
      type: object
      additionalProperties: false
      required: [region, caught_up, connected, in_force, latest, inputs]
      properties:
        region: {type: integer}
        caught_up:
          type: boolean
          description: |
            False from a start until a majority of replicas have shown that the agent has missed nothing, and it has read its inputs back.
            Also false while it is not `connected`, while it lacks an outcome whose deadline has passed, and just after its process has stalled.
            It is true only if a majority of replicas, asked after the request came, know of no newer outcome.
            An answer waits up to the pool's patience for that, and a stream asks each second.
            `in_force` was then truly saved, but may have been replaced.
        connected: {type: boolean, description: It has links to a majority of replicas now.}
        role: {type: string, enum: [speaker, follower], description: "In a region with a standby, whether this copy takes the inputs and bids."}
        in_force: {$ref: "#/components/schemas/InForce"}
        latest:
          type: object
          nullable: true
          description: The newest outcome that the agent knows of.
          additionalProperties: false
          required: [interval, status, digest]
          properties:
            interval: {type: integer}
            status: {type: string, enum: [saved, refused]}
            pending: {type: boolean, description: "All the replicas have signed a notice of the refusal, which is committed once enough agents are back. The digest is the notice's."}
            digest: {$ref: "#/components/schemas/Hash"}
            reason: {type: string, description: "The signed text, with the roster's names added."}
        open_interval: {type: integer, description: The one that it is working on.}
        round: {type: integer}
        inputs:
          type: object
          additionalProperties: false
          required: [newest, opened]
          properties:
            newest: {type: integer, description: The last interval that has inputs of its own.}
            opened: {type: integer, description: Inputs up to this interval can no longer change.}
            problem: {type: string, description: "Why the files were not taken, why the region sits out, or that a neighbour gave another interchange."}
            awaited: {type: array, items: {type: string}, description: "The lists that must be given again before the region can bid."}
        warnings:
          type: array
          items: {type: string}
          description: Telemetry that a unit could not have reached, what new equipment still lacks, stores that are idle, and offers that are bid at the pool's cap or floor. They may be half a second behind the inputs.
        disk_problem: {type: string}
        needs_format: {type: integer, description: "The format that the pool has switched to, if this program does not know it. Upgrade the agent."}

    InForce:
      type: object
      nullable: true
      description: The region's part of the last saved dispatch that the agent knows of.
      additionalProperties: false
      required: [interval, digest, opened, age_seconds, carried_over, absent, covered, inputs, stale, cost, load_mw, generators, buses, constraints,
                 violations, penalty, settlement, exchanges]
      properties:
        interval: {type: integer}
        digest: {$ref: "#/components/schemas/Hash"}
        opened: {$ref: "#/components/schemas/Time"}
        age_seconds: {type: number}
        carried_over: {type: boolean, description: A later interval has been refused.}
        absent: {type: boolean, description: "The region was left out, and is held at the set points of `covered`. Its buses have this dispatch's prices."}
        covered: {type: integer, description: "The interval in which the region computed these, or 0 if it has never been dispatched."}
        inputs: {type: integer, description: "The interval that its loads, offers and outages dated from."}
        stale: {type: boolean, description: "It took part, but on older inputs."}
        inputs_commitment: {type: string, pattern: "^[0-9a-f]{64}$", description: The salted hash by which the dispatch binds the region to what it bid.}
        settlement: {type: number, description: "What the region owes its neighbours in $/h, present or absent: the sum of `exchanges`, and the figure to settle on."}
        exchanges:
          type: array
          description: The flows on its ties to each neighbour, and what they are worth at this dispatch's boundary prices.
          items:
            type: object
            additionalProperties: false
            required: [neighbour, import_mw, payment]
            properties: {neighbour: {type: integer}, import_mw: {type: number}, payment: {type: number}}
        cost: {type: number}
        adder_cost: {type: number, description: "The part of `cost` that its stores' worths make. Nobody is paid it."}
        load_mw: {type: number}
        generators:
          type: array
          items: {type: object, additionalProperties: false, required: [gen, mw], properties: {gen: {type: integer}, name: {type: string}, mw: {type: number},
                  lmp: {type: number, description: "Its own price, if a named contingency loses it."},
                  mwh: {type: number, description: "A store's energy as the interval `covered` opened, if that is known."}}}
        buses:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [bus, lmp]
            properties:
              bus: {type: integer}
              name: {type: string}
              lmp: {type: number}
              energy: {type: number, description: "With `loss`, as in a dispatch of openapi.yaml."}
              loss: {type: number}
              status: {type: string, enum: [held, dead], description: Left out for an ordinary price.}
              priced_as: {type: integer, description: "The nearest live bus, if a dead one is given its price."}
        constraints:
          type: array
          description: A shadow price is positive if the branch binds from→to.
          items:
            type: object
            additionalProperties: false
            required: [shadow_price]
            properties: {branch: {type: integer}, contingency: {type: integer}, named_contingency: {type: integer}, interface: {type: integer}, name: {type: string},
                         shadow_price: {type: number}, overload_mw: {type: number}}
        violations:
          type: array
          description: |
            The region's limits that gave way, at `price` in $/MWh. The set points take it for granted that the load
            of a shortage is not served, and that a surplus is got rid of. Tieline does neither.
            The list has the overloads of its ties and interfaces too, whichever `region` the dispatch lists them under. For a tie that
            starts in a neighbour, `mw` is this end's figure, which is within 0.001 MW of the published one.
          items:
            type: object
            additionalProperties: false
            required: [kind, mw, price, region]
            properties:
              {kind: {type: string, enum: [shortage, surplus, overload, losses]}, bus: {type: integer}, branch: {type: integer},
               contingency: {type: integer}, named_contingency: {type: integer}, interface: {type: integer}, mw: {type: number}, price: {type: number}, region: {type: integer}, held: {type: boolean},
               apart_from_links_mw: {type: number}}
        reserves: {type: array, items: {type: object}, description: "Its generators' awards, as in a dispatch of openapi.yaml, like the next two."}
        obligations: {type: array, items: {type: object}}
        requirements: {type: array, items: {type: object}, description: Those of the whole pool.}
        reserve_settlement: {type: number, description: "What it owes for reserve in $/h, apart from `settlement`."}
        loss_mw: {type: number, description: What its buses take of the losses.}
        links:
          type: array
          description: The set points of the HVDC links that end in the region, as in a dispatch of openapi.yaml.
          items:
            type: object
            additionalProperties: false
            required: [link, from, to, from_region, to_region, in_service, mw]
            properties:
              {link: {type: integer}, from: {type: integer}, to: {type: integer}, from_region: {type: integer}, to_region: {type: integer},
               in_service: {type: boolean}, mw: {type: number}, cost: {type: number}, from_relief_mw: {type: number}, to_relief_mw: {type: number}}
        shared_unknown:
          type: boolean
          description: |
            Given only if true. The agent has no record of sealing this dispatch, as when its region is held or it is the follower. So `violations` has only those that are listed
            under this region. Read the dispatch from a replica for the overloads of its other ties and interfaces.
        penalty: {type: number, description: "Of the violations that are listed under this region, in $/h."}

    Advice:
      type: object
      additionalProperties: false
      required: [after, interval, opens_ms, digest, absent, inputs, load_mw, shortage_mw, surplus_mw, overload_mw, headroom_mw, units, violations]
      properties:
        after: {type: integer, description: The binding interval that its outlook follows.}
        interval: {type: integer}
        opens_ms: {type: integer, description: When that will open.}
        digest: {$ref: "#/components/schemas/Hash"}
        absent: {type: boolean, description: "The region was left out, and held where it was."}
        inputs: {type: integer, description: The interval that its loads date from.}
        load_mw: {type: number}
        shortage_mw: {type: number}
        surplus_mw: {type: number}
        overload_mw: {type: number}
        headroom_mw: {type: number}
        min_lmp: {type: number}
        mean_lmp: {type: number}
        max_lmp: {type: number}
        units:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [gen, advised_mw]
            properties: {gen: {type: integer}, name: {type: string}, advised_mw: {type: number}, advised_mwh: {type: number, description: A store's energy as the interval opens.}}
        prices:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [bus, advised_lmp]
            properties: {bus: {type: integer}, name: {type: string}, advised_lmp: {type: number}}
        violations: {type: array, description: "As in `InForce`, but only those that are listed under this region.", items: {type: object}}
    Totals:
      type: object
      description: The region's sums, as in the public API.
      required: [generation_mw, load_mw, net_export_mw, settlement, cost, constraints, shortage_mw, surplus_mw, overload_mw]
      additionalProperties: {type: number}

    Flow:
      type: number
      description: MW from→to in the dispatch in force. Missing while the region is absent, and from a restart until the next dispatch.

    Detail:
      type: object
      description: A figure that the agent does not have is left out. It forgets the previous dispatch, the ramp windows, the ties' flows and the rejections when it stops.
      additionalProperties: false
      required: [region, caught_up, connected, in_force, latest, inputs, previous_interval, generators, buses, ties, lines, headroom, links, majority, inputs_turned_away]
      properties:
        region: {$ref: "#/components/schemas/Dispatch/properties/region"}
        caught_up: {$ref: "#/components/schemas/Dispatch/properties/caught_up"}
        connected: {$ref: "#/components/schemas/Dispatch/properties/connected"}
        role: {$ref: "#/components/schemas/Dispatch/properties/role"}
        in_force: {$ref: "#/components/schemas/Dispatch/properties/in_force"}
        latest: {$ref: "#/components/schemas/Dispatch/properties/latest"}
        open_interval: {$ref: "#/components/schemas/Dispatch/properties/open_interval"}
        round: {$ref: "#/components/schemas/Dispatch/properties/round"}
        inputs: {$ref: "#/components/schemas/Dispatch/properties/inputs"}
        warnings: {$ref: "#/components/schemas/Dispatch/properties/warnings"}
        disk_problem: {$ref: "#/components/schemas/Dispatch/properties/disk_problem"}
        needs_format: {$ref: "#/components/schemas/Dispatch/properties/needs_format"}
        previous_interval: {type: integer, description: "That of the dispatch in force before, or 0."}
        totals: {$ref: "#/components/schemas/Totals"}
        previous_totals: {$ref: "#/components/schemas/Totals"}
        bid_lost:
          type: boolean
          description: The agent no longer has what the region was dispatched on. The loads, offers, ratings and outages here are then only what its inputs say
            of that time, which may be the base case. The set points, prices and totals are those that were signed.
        generators:
          type: array
          description: Each with the offer that it was dispatched on, and its ramp window from `low_mw` to `high_mw`. A store's limits and curve are those that its energy and its worth gave.
          items:
            type: object
            additionalProperties: false
            required: [gen, bus, in_service, pmin, pmax, c2, c1, c0]
            properties:
              {gen: {type: integer}, bus: {type: integer}, in_service: {type: boolean}, pmin: {type: number}, pmax: {type: number},
               c2: {type: number}, c1: {type: number}, c0: {type: number}, curve: {$ref: "#/components/schemas/Curve"},
               ramp_up: {type: number}, ramp_down: {type: number}, telemetry_mw: {type: number},
               needs_offer: {type: boolean, description: Neither the case nor an input has given it a cost.},
               needs_limits: {type: boolean, description: "The case has only a placeholder for its pmax, and no offer has given one."},
               mw: {type: number}, previous_mw: {type: number}, lmp: {type: number}, low_mw: {type: number}, high_mw: {type: number},
               min_mwh: {type: number}, max_mwh: {type: number}, mwh: {type: number}}
        buses:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [bus, load_mw]
            properties: {bus: {type: integer}, load_mw: {type: number}, lmp: {type: number}, previous_lmp: {type: number},
                         status: {type: string, enum: [held, dead]}, priced_as: {type: integer}}
        ties:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [branch, neighbour, in_service]
            properties:
              {branch: {type: integer}, neighbour: {type: integer}, in_service: {type: boolean}, limit_mw: {type: number},
               flow_mw: {$ref: "#/components/schemas/Flow"}, export_mw: {type: number}, shadow_price: {type: number}, lmp: {type: number}, far_lmp: {type: number}}
        lines:
          type: array
          description: The branches inside the region, with the ratings and outages that it was dispatched on.
          items:
            type: object
            additionalProperties: false
            required: [branch, from, to, in_service, mw_per_rad]
            properties:
              {branch: {type: integer}, from: {type: integer}, to: {type: integer}, in_service: {type: boolean},
               mw_per_rad: {type: number}, shift_mw: {type: number}, limit_mw: {type: number}, emergency_mw: {type: number},
               resistance: {type: number}, point_mw: {type: number}, flow_mw: {$ref: "#/components/schemas/Flow"}}
        headroom:
          type: array
          description: What the region's generators offered beyond their set points, in each of the last 48 dispatches that covered it since the agent started.
          items:
            type: object
            additionalProperties: false
            required: [interval, opened_ms, mw]
            properties:
              {interval: {type: integer}, opened_ms: {type: integer}, mw: {type: number},
               in_reach_mw: {type: number, description: The part within the interval's ramp limits.}}
        links:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [replica, up]
            properties: {replica: {type: integer}, up: {type: boolean}, since: {$ref: "#/components/schemas/Time"}}
        majority: {type: integer}
        inputs_accepted: {$ref: "#/components/schemas/Time"}
        inputs_turned_away:
          type: array
          description: The last 20, oldest first.
          items:
            type: object
            additionalProperties: false
            required: [at, source, reason, times]
            properties:
              at: {$ref: "#/components/schemas/Time"}
              source: {type: string, enum: [api, files]}
              interval: {type: integer}
              reason: {type: string}
              times: {type: integer, description: "In a row, of which `at` is the last."}
