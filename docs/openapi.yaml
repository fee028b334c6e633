openapi: 3.0.3
info:
  title: Tieline public API
  version: "1"
  description: |
    Every replica serves this API, and none need be trusted. Dispatches,
    refusals and proofs are *documents*: they verify offline against
    `pool.json`, as `docs/formats.md` specifies. Everything else is one
    replica's word.

    **Time never goes back.** A committed outcome never changes. Before an honest
    replica says what is newest, or that an interval is not committed, it probes
    the other replicas, and the agents too if a replica is silent. No signature
    can show that nothing is newer, so to rule out a lying replica, ask a
    majority and take the newest, as the Go client does.

    **While over a third of the agents are away,** nothing is committed. All the
    replicas then sign a `Notice` by each deadline, which stands for the refusal
    until the agents are back. It is the answer for its intervals and for what is
    in force, but ranges of history have only what is committed. One replica may
    have it a moment before another.

    **`tieline console`** serves every GET of this API on the reader's own machine,
    from documents that it has verified and from a majority of replicas. There
    the unsigned tables and summaries can be believed too, all but the counts of
    rounds, the times taken and the `snapshot`.

    **When a replica cannot answer** the status is 503, and another may. One
    that has restarted or is barred is *recovering*, and serves only `/v1/status`,
    `/metrics`, `/livez` and this file.

    **Access.** A request from the replica's own machine, to a loopback name and
    not through a proxy, needs no token in a trial: every replica is on loopback, and this one lists no tokens. Any other needs
    TLS, and a token unless the replica sets `public_read`, which lets everyone read. A browser gives the token as the password. A token
    from `read_tokens` allows every GET, and gets 403 for a POST. One from
    `admin_tokens`, or the file `token` in the replica's folder, allows everything.

    A query parameter that an operation under `/v1/` does not list, or that is
    empty or repeated, gets 400. A wrong method gets 405.

    Large answers are compressed if the request accepts gzip. Money is in $/h,
    prices in $/MWh, and times in Unix milliseconds.
servers:
  - url: /
security: [{}, {bearer: []}, {browser: []}]

paths:
  /v1/dispatch:
    get:
      operationId: getDispatchInForce
      summary: The dispatch in force, its age, and whether it is fresh, stale, partial or carried over
      parameters:
        - {name: have, in: query, schema: {$ref: "#/components/schemas/Interval"}, description: "If this is the newest committed interval, the documents are left out."}
      responses:
        "200":
          description: Enough voters have just said that they know of nothing newer.
          content: {application/json: {schema: {$ref: "#/components/schemas/InForce"}}}
        "503":
          description: With the code `no_majority`, the body also says what this replica last knew, as unconfirmed. Once a majority of the replicas have restarted, those answer so until they have heard a quorum of the agents.
          content:
            application/json:
              schema:
                oneOf: [{$ref: "#/components/schemas/InForce"}, {$ref: "#/components/schemas/Error"}]
        default: {$ref: "#/components/responses/Error"}

  /v1/intervals/{n}:
    get:
      operationId: getOutcome
      summary: One interval's dispatch or refusal
      description: The body is the bare document, which `tieline verify` accepts. An interval that is neither committed nor under a notice is 404, with the code `unknown`. HEAD waits in the same way, so a reader can wait at every replica and fetch from one. If `Accept` is just `application/octet-stream`, a committed outcome comes in its binary form.
      parameters:
        - {$ref: "#/components/parameters/n"}
        - {$ref: "#/components/parameters/wait"}
        - {name: committed, in: query, schema: {type: boolean}, description: "Answer only from the ledger, and never with a notice."}
      responses:
        "200":
          description: The interval is saved or refused, for ever. A notice later gives way to its refusal.
          headers:
            Tieline-State: {required: true, schema: {$ref: "#/components/schemas/State"}}
            Tieline-Rounds: {required: true, schema: {type: integer}, description: How many rounds the replica saw certified.}
            Tieline-Elapsed-Ms: {required: true, schema: {type: integer}, description: From the opening until a replica committed it.}
            Tieline-Proofs: {required: true, schema: {type: integer}, description: How many proofs its record names.}
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Outcome"}, {$ref: "#/components/schemas/Notice"}]}}, application/octet-stream: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/intervals:
    get:
      operationId: listOutcomes
      summary: A page of history
      description: Up to 100 outcomes or about 32 MB, oldest first. Without `from`, only the last of the range.
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/to"}]
      responses:
        "200":
          description: The committed part of the range, or its start.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [outcomes, next, more]
                properties:
                  outcomes: {type: array, items: {$ref: "#/components/schemas/Outcome"}}
                  next: {type: integer, description: The `from` of the next page.}
                  more: {type: boolean, description: More of the range is committed.}
        default: {$ref: "#/components/responses/Error"}

  /v1/stream:
    get:
      operationId: streamOutcomes
      summary: Every outcome, in order, as server-sent events
      description: |
        An event is a `dispatch` or a `refusal` with its document as the data, or
        with `view=summary` a `summary`. Its ID is its last interval, so the
        stream resumes at any replica. A replica that loses its majority ends it.
        One that is recovering answers a resumed stream with 200 and ends it at
        once, because an `EventSource` never tries again after a 503.

        In either view, a `notice` event tells early of a refusal that is still to
        come. It has no ID, so the refusal follows in its place. It is sent again
        when it covers more intervals, and when the stream is resumed.
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/IntervalOrTime"}, description: The default is the first interval not yet committed.}
        - {name: Last-Event-ID, in: header, schema: {type: integer, minimum: 0}, description: "Resume after this interval. It overrides `from`. A stream that is given neither begins with such an `id`, and no data."}
        - {name: view, in: query, schema: {type: string, enum: [full, summary]}}
      responses:
        "200": {description: The stream., content: {text/event-stream: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/summaries:
    get:
      operationId: listSummaries
      summary: Outcomes at a glance, unsigned
      description: Oldest first, and at most 288 intervals. Without `from`, the last `count` of the range.
      parameters:
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - {name: count, in: query, schema: {type: integer, minimum: 1, default: 48}}
      responses:
        "200":
          description: It is answered without a majority too.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [confirmed, summaries]
                properties:
                  confirmed: {type: boolean, description: "If false, more of the range may be committed."}
                  summaries: {type: array, items: {$ref: "#/components/schemas/Summary"}}
                  pending: {allOf: [{$ref: "#/components/schemas/Summary"}], description: "That of the notice, if there is one and the range has no `to`."}
        default: {$ref: "#/components/responses/Error"}

  /v1/intervals/{n}/encoding:
    get:
      operationId: getEncoding
      summary: A committed outcome in the binary form of a ledger
      description: It is about a ninth of the document's size. The Go client verifies it, and reads long ranges this way.
      parameters: [{$ref: "#/components/parameters/n"}]
      responses:
        "200": {description: The outcome with all its parts., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/intervals/{n}/regions:
    get:
      operationId: getRegions
      summary: Region by region, the dispatch in force after an interval, unsigned
      parameters: [{$ref: "#/components/parameters/n"}, {$ref: "#/components/parameters/wait"}]
      responses:
        "200":
          description: There are no regions if no dispatch is in force.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [summary, regions]
                properties:
                  summary: {$ref: "#/components/schemas/Summary"}
                  regions: {type: array, items: {$ref: "#/components/schemas/RegionSummary"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/intervals/{n}/buses/{bus}:
    get:
      operationId: explainPrice
      summary: Why a bus had its price, in the dispatch in force after an interval
      parameters:
        - {$ref: "#/components/parameters/n"}
        - {name: bus, in: path, required: true, schema: {type: integer, minimum: 1}}
        - {$ref: "#/components/parameters/wait"}
      responses:
        "200":
          description: The price and its parts.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/intervals/{n}/waits:
    get:
      operationId: getWaits
      summary: Who was awaited in a committed interval, for how long and for what
      description: >-
        Nothing signs this. A replica gives its own word, and a verified console that of every replica.
        `docs/runbook.md` explains the steps.
      parameters: [{$ref: "#/components/parameters/n"}, {$ref: "#/components/parameters/wait"}]
      responses:
        "200":
          description: One word for each replica that was asked.
          content: {application/json: {schema: {$ref: "#/components/schemas/Waits"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/regions/{region}/excerpts:
    get:
      operationId: listExcerpts
      summary: One region's part of each outcome, with the signatures that cover it
      description: |
        At most 288 intervals, oldest first; without `from`, only the last of the range. Each
        is in the encoding of `docs/formats.md`: an outcome without its parts, an optional
        part, and that part's Merkle path. A refusal has no part. If a part of format 3 has exchanges with regions of lower numbers, a list of those
        follows, each as its `Leaf`, its `Exchange*` and its path, since they list the ties. The Go client verifies them.
      parameters: [{$ref: "#/components/parameters/region"}, {$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/to"}]
      responses:
        "200":
          description: The committed part of the range. If it cannot be finished, the connection is broken.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [excerpts]
                properties: {excerpts: {type: array, items: {type: string, format: byte}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/regions/{region}/series:
    get:
      operationId: getSeries
      summary: One region's figures after each outcome, unsigned
      description: At most 288 intervals, oldest first. A refusal has the figures of the dispatch that stayed in force.
      parameters:
        - {$ref: "#/components/parameters/region"}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - {name: bus, in: query, schema: {type: integer}, description: "One of its buses, whose price and generation are added."}
      responses:
        "200":
          description: It is answered without a majority too. There are no figures where the region had no outputs.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [points]
                properties:
                  points:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [interval, first_interval, refused, absent, stale]
                      properties:
                        interval: {$ref: "#/components/schemas/Interval"}
                        first_interval: {$ref: "#/components/schemas/Interval"}
                        opened_ms: {type: integer}
                        refused: {type: boolean}
                        absent: {type: boolean}
                        stale: {type: boolean}
                        totals: {$ref: "#/components/schemas/Totals"}
                        bus:
                          type: object
                          required: [generation_mw]
                          properties:
                            lmp: {type: number}
                            status: {$ref: "#/components/schemas/PriceStatus"}
                            priced_as: {$ref: "#/components/schemas/PricedAs"}
                            generation_mw: {type: number}
        default: {$ref: "#/components/responses/Error"}

  /v1/market/{table}:
    get:
      operationId: getMarketData
      summary: Market data as CSV, unsigned
      description: |
        At most 288 intervals; without `from`, only the last of the range.
        `tieline export` gives the same tables from dispatches that it has verified.

        Each table starts with `Interval Start` and `Interval End` (UTC; a pool
        that runs on demand has no end), and ends with `Region`, `Interval`,
        `State`, `Source Interval` and `Inputs Interval`. A refused interval repeats
        the dispatch that stayed in force. An undispatched region has no generators,
        and its rows have the `State` `undispatched`. `Source Interval` is when the row's region
        computed its values, which for an absent region is earlier too. `Inputs Interval`
        is what its loads and offers dated from: earlier again if they were stale.
        Between them:

        - `prices`: `Market`, `Location` (the bus), `Location Type`, `LMP`,
          and its parts `Energy`, `Congestion` and `Loss`. Where the dispatch has no parts, `Energy` is the pool's `mean_lmp`, and `Loss` is 0.
        - `losses`: the `Bus` that names an island, its `MW` and its price of `Energy`.
        - `setpoints`: `Generator` and `MW`. The very last column, `Generator LMP`, is the own price of one that may be lost.
        - `stores`: `Generator`, `MW`, and `MWh`, which is its energy as the `Source Interval` opened.
        - `reserves`: `Generator`, `Product`, `MW` and `Price`.
        - `obligations`: `Zone`, `Product` and `MW`.
        - `requirements`: `Zone`, `Product`, `Required MW`, `Awarded MW`, `Held MW`, `Short MW` and `Shadow Price`.
          These rows have no `Region`, and nor has a shortfall among the violations.
        - `links`: `Link`, `From Bus`, `To Bus`, `To Region`, `In Service`, `MW` and `Cost`, under the region of the From bus.
        - `constraints`: `Branch`, `Contingency` (the branch for whose loss it binds) or else `Interface`, `Direction`
          (`from-to`, `to-from`, `at-maximum` or `at-minimum`), `Shadow Price` and `Overload MW`.
        - `violations`: `Kind`, `Bus`, `Branch`, `Contingency`, `Interface`, `Held` (true for an absent
          region's held exchange that gave way), `MW`, the penalty `Price`, and `Penalty` in $/h.
          The very last column of both is `Named Contingency`, which a row has in the place of a `Contingency`.
        - `regions`: `Generation MW`, `Load MW`, `Net Interchange MW` (positive if
          it exports), `Mean LMP`, and in $/h `Settlement`, which is what it owes its neighbours and the figure
          to settle on. Then its operator's `Own Cost`, `Own Load Payment` and `Own Generator Revenue`,
          `Shortage MW`, `Surplus MW`, `Contingencies Checked`, `Contingencies Skipped` and `Contingencies Unchecked`.
          `Own Cost` includes that of the links which start in the region. `Net Interchange MW` is measured at the
          region's own buses, so it differs from the sum of its exchanges by its half of each link's losses.
        - `exchanges`: `Neighbour`, `Import MW` and the `Payment` that the region owes it, in $/h.

        After all those come the roster's names, where it has any: `Region Name`, and
        then `Location Name`, `Generator Name`, `Constraint Name` or `Name`. The last two are in words,
        such as "branch 12, for the loss of branch 31". One that a spreadsheet
        would take for a formula has `'` before it.

        Last, `prices` has `Price Status` (`computed`, `held` or `dead`) and `Priced As`, and `regions` has
        `Branches Watched` and `Inputs Commitment`, which are empty before format 3, `Unguarded`, `Reserve Settlement` and `Adder Cost`.
      parameters:
        - &table {name: table, in: path, required: true, schema: {type: string, enum: [prices, setpoints, constraints, violations, regions, exchanges, links, reserves, obligations, requirements, losses, stores]}}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
        - &spreadsheet {name: view, in: query, schema: {type: string, enum: [spreadsheet]}, description: 'For Excel and the like: the file begins with a byte-order mark, and each name is written as `="NAME"`.'}
      responses:
        "200": {description: "The table. If it cannot be finished, the connection is broken.", content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/outlook:
    get:
      operationId: getOutlook
      summary: The prices and shortages that are expected in the intervals to come, unsigned
      description: |
        Nothing here binds anyone: see `docs/outlook.md`. Without `after`, each interval that has no outcome at this replica
        has its newest advice. So while an outlook is being solved, the later entries are from the one before.
        A pool that has never asked for an outlook answers 404, with the code `no_outlook`.
      parameters:
        - {$ref: "#/components/parameters/after"}
        - {name: regions, in: query, schema: {type: boolean}, description: "Also give each region's figures, under its name."}
      responses:
        "200":
          description: The list is in the order of the intervals, and may be short or empty.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [committed, asked, advisory]
                properties:
                  committed: {type: integer, description: The newest interval that has its outcome at this replica.}
                  asked: {type: integer, description: How many advisory intervals the pool asks for.}
                  advisory: {type: array, maxItems: 12, items: {$ref: "#/components/schemas/Forecast"}}
                  refused:
                    type: array
                    description: The intervals to come for which the newest outlook found no dispatch. They have no advice. Only a replica gives this, and only without `after`.
                    items:
                      type: object
                      additionalProperties: false
                      required: [after, interval, reason]
                      properties: {after: {type: integer}, interval: {type: integer}, reason: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/outlook/intervals/{n}:
    get:
      operationId: getAdvice
      summary: One advisory dispatch, with its signatures
      description: >-
        `tieline verify --advisory` checks the body as it is. With `Accept: application/octet-stream`, it is the
        binary form of `docs/formats.md#advice`. Without `after` it is the newest advice, and the interval must be one to come.
      parameters: [{$ref: "#/components/parameters/n"}, {$ref: "#/components/parameters/after"}]
      responses:
        "200":
          description: It is no dispatch, and has no set points.
          content:
            application/octet-stream: {}
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [kind, base, figures]
                properties:
                  kind: {type: string, enum: [advisory]}
                  base: {$ref: "#/components/schemas/Base"}
                  figures: {type: object, description: "The fields of a `Dispatch`, but its `kind` is `advisory`, and `opened_ms` is when it was solved."}
        default: {$ref: "#/components/responses/Error"}

  /v1/outlook/market/{table}:
    get:
      operationId: getAdvisoryMarketData
      summary: The outlook as CSV, unsigned
      description: >-
        The tables of `/v1/market/{table}`, for the advisory dispatches that `/v1/outlook` lists. `State` is `advisory`,
        `Market` is `ADVISORY_5_MIN`, and one more column, `Advised After`, has the interval that each row's outlook follows.
      parameters: [*table, {$ref: "#/components/parameters/after"}, *spreadsheet]
      responses:
        "200": {description: "The table. If it cannot be finished, the connection is broken.", content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/statement:
    get:
      operationId: getStatement
      summary: MWh and dollars by unit, bus and tie, unsigned
      description: |
        At most 9,216 intervals, which must all be committed. `docs/settlement.md` has the rules.
        `tieline statement` gives the same from dispatches that it has verified, and a region's agent adds each bus's load.
      parameters:
        - {name: from, in: query, required: true, schema: {$ref: "#/components/schemas/IntervalOrTime"}}
        - {name: to, in: query, required: true, schema: {$ref: "#/components/schemas/IntervalOrTime"}}
        - {name: region, in: query, schema: {type: integer, minimum: 1}, description: The default is every region.}
        - {name: view, in: query, schema: {type: string, enum: [csv, spreadsheet]}, description: The lines alone as a table.}
      responses:
        "200":
          description: The whole range.
          content: {application/json: {schema: {$ref: "#/components/schemas/Statement"}}, text/csv: {}}
        default: {$ref: "#/components/responses/Error"}

  /v1/proofs:
    get:
      operationId: listProofs
      summary: The proofs that this replica holds
      description: The first against each key ever convicted or, with a range, those of them that the ledger names under its intervals. Replicas may hold different proofs of one lie.
      parameters: [{$ref: "#/components/parameters/from"}, {$ref: "#/components/parameters/to"}]
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [proofs]
                properties:
                  proofs: {type: array, items: {$ref: "#/components/schemas/ProofNote"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/proofs/{digest}:
    get:
      operationId: getProof
      summary: One proof
      parameters: &proofParameters
        - {name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - {$ref: "#/components/parameters/from"}
        - {$ref: "#/components/parameters/to"}
      responses:
        "200":
          description: The bare document, which `tieline verify` accepts.
          content: {application/json: {schema: {$ref: "#/components/schemas/Proof"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/proofs/{digest}/contrast:
    get:
      operationId: getContrast
      summary: A proof's two statements side by side, for people, unsigned
      parameters: *proofParameters
      responses:
        "200":
          description: For a miscomputation, the condition that the update breaks, and the prices that the leader signed beside those that its other figures imply.
          content: {application/json: {schema: {$ref: "#/components/schemas/Contrast"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/proofs/{digest}/recipients:
    get:
      operationId: getRecipients
      summary: Which regions were sent each header of a proof, as far as their signed shares show
      description: A replica has these once the lie's interval is committed. A proof against an agent has no header.
      parameters: *proofParameters
      responses:
        "200":
          description: One version for each header, in the proof's order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [versions]
                properties:
                  versions:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [header, regions]
                      properties:
                        header: {$ref: "#/components/schemas/Hash"}
                        regions: {$ref: "#/components/schemas/Regions"}
                        shares: {type: string, format: byte, description: "The signatures as the replica received them, which the Go client checks."}
        default: {$ref: "#/components/responses/Error"}

  /v1/pool:
    get:
      operationId: getPool
      summary: pool.json, with every amendment that this replica has
      description: Believe it only if its fingerprint is the one that you have confirmed.
      responses:
        "200":
          description: See `docs/formats.md` for the members and amendments.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [format, founding, amendments]
                properties:
                  format: {type: integer, description: That of the newest roster.}
                  founding: {type: object, required: [format, name, salt, settings, members]}
                  amendments: {type: array, items: {$ref: "#/components/schemas/Amendment"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/amendments:
    get:
      operationId: getAmendments
      summary: The amendments after a version, a page at a time
      description: A page has a megabyte at most, or else one amendment, and a switch of format is alone on its page. Ask again until one is empty. Each must be verified against the roster before it.
      parameters:
        - {name: after, in: query, schema: {type: integer, minimum: 1, default: 1}, description: The version that the reader has.}
      responses:
        "200":
          description: In order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [amendments]
                properties:
                  amendments: {type: array, items: {$ref: "#/components/schemas/Amendment"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: amend
      summary: Submit an amendment that has its consents
      description: The replica waits for a running interval to end, adopts it and spreads it. If it has not heard within 10 s that a majority of the replicas hold it, it answers 503 with the code `not_spread`, though it keeps the amendment and goes on spreading it. Repeating this is harmless. Like any POST, it is turned away if it has a query. Neither `public_read` nor a token to read allows it.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Amendment"}}}}
      responses:
        "200":
          description: This replica has adopted it, and a majority of the replicas, with this one, say that they hold this version.
          content: {application/json: {schema: {type: object, required: [version], properties: {version: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/corrections:
    post:
      operationId: correct
      summary: Submit a correction that has a quorum's leave
      description: >-
        The pool solves its interval again after a saved dispatch: see `docs/corrections.md`. The replica keeps it only in memory.
        Repeating this begins its tries again. One that does not verify, or has lapsed, gets 409. It takes the same token as an amendment.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Correction"}}}}
      responses:
        "200":
          description: It is on this replica's docket.
          content: {application/json: {schema: {type: object, required: [digest], properties: {digest: {$ref: "#/components/schemas/Hash"}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/corrections/{digest}:
    get:
      operationId: getCorrection
      summary: How far a correction has come, by this replica's word
      parameters: [{name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}]
      responses:
        "200":
          description: If it is neither drafted nor waiting, the replica has given up.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [drafted, waiting, tries]
                properties:
                  drafted: {type: boolean}
                  waiting: {type: boolean}
                  tries: {type: integer}
                  trouble: {type: string, description: Why the last try gave no draft.}
                  awaited: {type: array, items: {type: integer}, description: The regions that were not heard in it.}
        default: {$ref: "#/components/responses/Error"}

  /v1/corrections/{digest}/draft:
    get:
      operationId: getDraft
      summary: A correction's draft, which binds nobody
      parameters: [{name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}]
      responses:
        "200":
          description: Its `kind` is `draft`, and it has no `consents`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/revisions:
    get:
      operationId: getRevisions
      summary: The keys of this replica's revisions, a page at a time
      description: >-
        Of one interval's, the last is final. Each saved revision is on a majority of the replicas, so put a majority's lists together.
        A replica that may lack one, as just after a start, answers 503 with the code `recovering`. A console has no revisions, and answers 404.
      parameters:
        - {name: after, in: query, schema: {$ref: "#/components/schemas/RevisionKey"}, description: The last key of the page before.}
      responses:
        "200":
          description: In rising order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [revisions, more]
                properties:
                  revisions: {type: array, maxItems: 1024, items: {$ref: "#/components/schemas/RevisionKey"}}
                  more: {type: boolean, description: The page is full.}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: revise
      summary: Submit a revision that has its consents
      description: >-
        One that does not verify, or is of another dispatch, gets 409. So does a new one if the pool has been amended since it was proposed.
        If the replica has not heard within 10 s that a majority hold it, it answers 503 with the code `not_spread`, though it keeps it and goes on spreading it.
        Repeating this is harmless. It takes the same token as an amendment.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Revision"}}}}
      responses:
        "200":
          description: It is on this replica's disk, and a majority of the replicas, with this one, say that they hold it.
          content: {application/json: {schema: {type: object, required: [key], properties: {key: {$ref: "#/components/schemas/RevisionKey"}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/revisions/{key}:
    get:
      operationId: getRevision
      summary: One revision, with its signatures
      description: >-
        `tieline verify` checks the body as it is, together with the first dispatch. With `Accept: application/octet-stream`,
        it is the binary form of `docs/formats.md#revisions`.
      parameters: [{name: key, in: path, required: true, schema: {$ref: "#/components/schemas/RevisionKey"}}]
      responses:
        "200":
          description: It is for settlement, and has no set points to follow.
          content:
            application/octet-stream: {}
            application/json: {schema: {$ref: "#/components/schemas/Revision"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/intervals/{n}/open:
    post:
      operationId: open
      summary: Start an interval's clock, in a pool that runs on demand
      description: An interval otherwise opens when the agents have its inputs. This needs a token to administer, even on loopback.
      security: [{bearer: []}]
      parameters: [{$ref: "#/components/parameters/n"}]
      responses:
        "200":
          description: The clock is running.
          content: {application/json: {schema: {type: object, required: [interval], properties: {interval: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: How this replica is, by its own account
      responses:
        "200":
          description: Nothing in it is confirmed by another replica.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: This file
      responses:
        "200": {description: This file., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Metrics for Prometheus
      responses:
        "200": {description: The text format., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}

  /readyz:
    get:
      operationId: ready
      summary: Whether this replica can serve the dispatch in force
      description: One whose disk was emptied or restored must also have got back its notes of the agents' inputs.
      security: []
      responses:
        "200": {description: It can., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}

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
    browser: {type: http, scheme: basic, description: "Any name, and the token as the password. It only reads."}

  parameters:
    n: {name: "n", in: path, required: true, schema: {$ref: "#/components/schemas/IntervalOrTime"}, description: A time means the interval that was running then.}
    region: {name: region, in: path, required: true, schema: {type: integer, minimum: 1}}
    from: {name: from, in: query, schema: {$ref: "#/components/schemas/IntervalOrTime"}, description: "The first interval, or when it opens."}
    to: {name: to, in: query, schema: {$ref: "#/components/schemas/IntervalOrTime"}, description: "The last interval, or when it ends. The default is the newest."}
    after: {name: after, in: query, schema: {$ref: "#/components/schemas/IntervalOrTime"}, description: "The outlook that followed this interval. A replica keeps those of the last day."}
    wait: {name: wait, in: query, schema: {type: number, minimum: 0}, description: "Seconds, up to 60, to wait for the interval to be saved or refused."}

  responses:
    Error:
      description: Programs should go by the code.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    IntervalOrTime: {type: string, description: "An interval's number, or a time such as 2027-03-01T00:00:00-05:00. In a query, write + as %2B."}
    Forecast:
      type: object
      additionalProperties: false
      required: [after, interval, opens_ms, digest, absent, unplanned, load_mw, shortage_mw, surplus_mw, overload_mw, headroom_mw, scarcity]
      properties:
        after: {$ref: "#/components/schemas/Interval"}
        interval: {$ref: "#/components/schemas/Interval"}
        opens_ms: {type: integer, description: When the interval will open.}
        digest: {$ref: "#/components/schemas/Hash"}
        absent: {$ref: "#/components/schemas/Regions"}
        unplanned: {type: array, items: {type: integer}, description: "The regions that took part on older loads, since they gave none for this interval or do not share them."}
        <<: &expected
          load_mw: {type: number}
          shortage_mw: {type: number}
          surplus_mw: {type: number}
          overload_mw: {type: number}
          headroom_mw: {type: number}
          min_lmp: {type: number}
          mean_lmp: {type: number}
          max_lmp: {type: number}
        scarcity:
          type: array
          description: The violations, summed by kind, region and price, the largest first. A shortfall of reserve is under region 0.
          items:
            type: object
            additionalProperties: false
            required: [kind, region, count, mw, price]
            properties: {kind: {type: string}, region: {type: integer}, count: {type: integer}, mw: {type: number}, price: {type: number}}
        regions:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [region, inputs, load_mw, shortage_mw]
            properties: {region: {type: integer}, name: {type: string}, inputs: {type: integer, description: The interval that its loads date from.}, <<: *expected}
    Statement:
      type: object
      additionalProperties: false
      required: [pool, from, to, saved, carried_over, unsettled, regions, totals]
      properties:
        pool: {$ref: "#/components/schemas/Hash"}
        region: {type: integer}
        from: {$ref: "#/components/schemas/Interval"}
        to: {$ref: "#/components/schemas/Interval"}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        saved: {type: integer}
        carried_over: {type: integer, description: Refused intervals that are settled on the dispatch in force.}
        unsettled: {type: integer, description: Intervals before the first dispatch.}
        digest: {$ref: "#/components/schemas/Hash"}
        totals: &totals
          type: array
          items:
            type: object
            additionalProperties: false
            required: [kind, mwh, dollars]
            properties: {kind: {type: string}, mwh: {type: number}, dollars: {type: number}}
        regions:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [region, held, undispatched, itemised, totals, lines]
            properties:
              region: {type: integer}
              name: {type: string}
              held: {type: integer}
              undispatched: {type: integer}
              itemised: {type: integer, description: Intervals whose load is shown by bus.}
              totals: *totals
              lines:
                type: array
                items:
                  type: object
                  additionalProperties: false
                  required: [kind]
                  properties:
                    kind: {type: string, description: "As in docs/settlement.md. There may be more kinds later."}
                    gen: {type: integer}
                    bus: {type: integer}
                    neighbour: {type: integer}
                    branch: {type: integer}
                    zone: {type: integer}
                    product: {type: integer}
                    name: {type: string}
                    mwh: {type: number, description: Positive if it brings power.}
                    dollars: {type: number, description: Positive if it is paid.}
                    mean_price: {type: number}
                    substituted: {type: integer, description: Intervals in which a bus had a substitute price.}
                    dead: {type: integer, description: Intervals in which it was dead.}
    Error:
      type: object
      additionalProperties: false
      required: [code, error]
      properties:
        code:
          type: string
          enum: [bad_request, unauthorized, not_found, no_outlook, unknown, rejected, recovering, no_majority, not_spread, unavailable]
          description: "`unknown` is an interval that is not committed yet, or advice that the replica lacks. The last four come with 503: ask another replica."
        error: {type: string}

    Interval: {type: integer, minimum: 1}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$", description: A digest or a public key.}
    Signature: {type: string, pattern: "^[0-9a-f]{128}$"}
    Party: {type: string, pattern: "^(replica|agent)-[1-9][0-9]*$"}
    Regions: {type: array, items: {type: integer}}
    Offence: {type: string, enum: [equivocation, miscomputation, double-report, contradiction]}
    State:
      type: string
      enum: [none, fresh, stale, partial, carried_over]
      description: >-
        The dispatch in force is the interval's own, on every region's inputs for that
        interval (`fresh`); its own, but some regions had only older inputs (`stale`);
        its own with regions absent, and perhaps stale ones too (`partial`); an earlier
        one (`carried_over`); or there is `none`.

    Outdated:
      type: object
      description: The regions of a dispatch that took part on older inputs, and those that are absent.
      additionalProperties: false
      required: [stale, held, undispatched]
      properties:
        stale: {$ref: "#/components/schemas/Lag"}
        held: {$ref: "#/components/schemas/Lag"}
        undispatched:
          type: array
          items: {type: integer}
          description: Absent regions that have no set points. Each is held at the stand-in that it enrolled. One that enrolled none has no prices, and its ties are open.

    Lag:
      type: object
      additionalProperties: false
      required: [regions, intervals, load_mw]
      properties:
        regions: {$ref: "#/components/schemas/Regions"}
        intervals: {type: integer, description: "The longest that any of them has gone without inputs, or has been held."}
        load_mw: {type: number, description: "Their load, as the dispatch has it."}

    InForce:
      type: object
      additionalProperties: false
      required: [confirmed, latest, in_force, state]
      properties:
        confirmed: {type: boolean}
        code: {type: string, enum: [no_majority]}
        error: {type: string}
        latest: {type: integer, description: "The newest committed interval, or 0."}
        in_force: {type: integer, description: "The newest saved interval, or 0."}
        state: {$ref: "#/components/schemas/State"}
        age_ms: {type: integer, description: Since the interval of the dispatch opened.}
        outdated: {$ref: "#/components/schemas/Outdated"}
        rounds: {type: integer, description: "Of the newest outcome, as in a summary."}
        elapsed_ms: {type: integer}
        notice: {$ref: "#/components/schemas/Notice"}
        refusal: {$ref: "#/components/schemas/Refusal"}
        dispatch: {$ref: "#/components/schemas/Dispatch"}

    Outcome:
      oneOf: [{$ref: "#/components/schemas/Dispatch"}, {$ref: "#/components/schemas/Refusal"}]

    PriceStatus:
      type: string
      enum: [held, dead]
      description: |
        Left out for an ordinary price. A `held` bus is an absent region's, whose outputs are no response to it.
        A `dead` bus is cut off, in a piece of its region where no power is made or taken.
    PricedAs:
      type: integer
      description: |
        The region's nearest live bus, whose price a dead bus is given. Left out if the dead bus keeps its own price,
        because its piece has a shortage, a surplus or an offer, or because none of the region's lines leads to a live bus.

    Violation:
      type: object
      description: |
        A limit that gave way at its penalty price. A `shortage` is load at a bus that is not served, and a
        `surplus` is output at a bus that has nowhere to go. An `overload` is a flow beyond its limit: a branch's, that
        branch's in its worst `contingency` or `named_contingency`, or an `interface`'s.
        A `shortfall` is reserve that a `zone` lacks of a `product`. It has no region, and the mean price of its steps.
        With `losses`, those of the island of `bus` are `mw` from the sum of their tangents.
      additionalProperties: false
      required: [kind, mw, price]
      properties:
        kind: {type: string, enum: [shortage, surplus, overload, losses, shortfall]}
        bus: {type: integer}
        branch: {type: integer}
        contingency: {type: integer}
        named_contingency: {type: integer}
        interface: {type: integer}
        zone: {type: integer}
        product: {type: integer}
        mw: {type: number, description: Above 0.}
        price: {type: number, description: "The pool's penalty price for this kind, in $/MWh."}
        region: {type: integer, description: "For a tie, the region of its `from` bus."}
        held: {type: boolean, description: "Present, and true, if this is the part of an absent region's held exchange that its island could not balance, or a cut of its stand-in."}
        apart_from_links_mw: {type: number, description: "The rest of a shortage or a surplus, if a part of it is a link's relief."}
    Requirements:
      type: array
      description: For reserve. Zone 0 is the whole pool. `mw` is the awards that count, of which absent regions hold `held_mw`.
      items:
        type: object
        additionalProperties: false
        required: [zone, product, required_mw, mw, held_mw, short_mw, shadow_price]
        properties: {zone: {type: integer}, product: {type: integer}, required_mw: {type: number}, mw: {type: number},
                     held_mw: {type: number}, short_mw: {type: number}, shadow_price: {type: number}}
    Link:
      type: object
      description: An HVDC link's set point. Its `from` bus gives `mw`, and its `to` bus gets that less the losses which `pool.json` has.
      additionalProperties: false
      required: [link, from, to, from_region, to_region, in_service, mw]
      properties:
        link: {type: integer}
        from: {type: integer}
        to: {type: integer}
        from_region: {type: integer}
        to_region: {type: integer}
        in_service: {type: boolean}
        mw: {type: number}
        cost: {type: number, description: "In $/h. It is part of the dispatch's cost, and of no region's."}
        from_relief_mw: {type: number, description: "The part of that bus's shortage, or minus that of its surplus, which is there because the link cannot come to zero."}
        to_relief_mw: {type: number}
        only_in: {type: integer, description: "The one region that lists it, if the other end is undispatched or does not have it yet."}
    Dispatch:
      type: object
      additionalProperties: false
      required: [kind, interval, digest, previous, opened_ms, cost, penalty, absent, generators, buses, constraints, regions, violations, exchanges, certificate]
      properties:
        kind: {type: string, enum: [dispatch]}
        interval: {$ref: "#/components/schemas/Interval"}
        digest: {$ref: "#/components/schemas/Hash"}
        previous: {$ref: "#/components/schemas/Hash"}
        opened_ms: {type: integer}
        cost: {type: number, description: "Of the offers, in $/h."}
        penalty: {type: number, description: "Of the violations, in $/h. The dispatch has the least sum of cost and penalty."}
        absent: {$ref: "#/components/schemas/Regions"}
        violations: {type: array, items: {$ref: "#/components/schemas/Violation"}}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        unpaired_links: {type: array, description: Those that have `only_in`. They are out of service., items: {$ref: "#/components/schemas/Link"}}
        requirements: {$ref: "#/components/schemas/Requirements"}
        losses:
          type: array
          description: What each island loses, apart from its absent regions, and its price of energy. One of its buses names it.
          items:
            type: object
            additionalProperties: false
            required: [bus, mw, price, region]
            properties: {bus: {type: integer}, mw: {type: number}, price: {type: number}, region: {type: integer}}
        reserves:
          type: array
          description: The awards, and what each earns in $/MWh.
          items:
            type: object
            additionalProperties: false
            required: [gen, product, mw, price, region]
            properties: {gen: {type: integer}, product: {type: integer}, mw: {type: number}, price: {type: number}, region: {type: integer}}
        obligations:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [region, zone, product, mw]
            properties: {region: {type: integer}, zone: {type: integer}, product: {type: integer}, mw: {type: number}}
        checked_contingencies: {type: integer, description: "How many outages the dispatch survives. Left out if 0, like the next three."}
        skipped_contingencies: {type: integer, description: "How many are in service, but would split an island."}
        singular_contingencies: {type: integer, description: "How many are unchecked because they would leave the network as good as singular."}
        watched_branches: {type: integer, description: "How many branches had an emergency rating to keep after each outage. With none, the check shows nothing. Not counted before format 3."}
        unguarded: {type: boolean, description: "Only in format 3: present, and true, if an absent region's lines were left out of N-1. The dispatch is then not secure."}
        generators:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [gen, mw, region]
            properties:
              {gen: {type: integer}, mw: {type: number}, region: {type: integer}, lmp: {type: number, description: "Its own price, if a named contingency loses it."},
               mwh: {type: number, description: "A store's energy as the interval that last covered its region opened. It is its operator's word, and is left out if it is not known."}}
        buses:
          type: array
          description: An undispatched region has only those of the stand-in or the gateways that it has enrolled. Before format 3 no absent region had any. A price away from a region's ties is its operator's own figure.
          items:
            type: object
            additionalProperties: false
            required: [bus, lmp, region]
            properties:
              bus: {type: integer}
              lmp: {type: number}
              region: {type: integer}
              energy: {type: number, description: "A part of `lmp`, if the bus's island has losses. Left out if 0, like the next."}
              loss: {type: number, description: Another part. The rest is congestion.}
              status: {$ref: "#/components/schemas/PriceStatus"}
              priced_as: {$ref: "#/components/schemas/PricedAs"}
        constraints:
          type: array
          description: |
            The limits that bind: a `branch`'s rating, its emergency rating for the loss of the branch `contingency` or for a `named_contingency`, or an `interface`.
            A shadow price is positive if the branch binds from→to, or the interface at its upper limit.
            An interface whose regions' limits cross can be at both, and is then listed twice.
            A dispatch of format 3 may also list overloaded pairs with a price of 0.
            A price has six decimals, or nine where a series capacitor magnifies it.
          items:
            type: object
            additionalProperties: false
            required: [shadow_price, region]
            properties: {branch: {type: integer}, contingency: {type: integer}, named_contingency: {type: integer}, interface: {type: integer}, shadow_price: {type: number}, region: {type: integer}}
        exchanges:
          type: array
          description: |
            What each region, present or absent, takes from each neighbour, and owes it in $/h: the flows on their ties at this
            dispatch's boundary prices. Both regions and the witnesses check it, and the neighbour lists the same with the signs reversed.
          items:
            type: object
            additionalProperties: false
            required: [region, neighbour, import_mw, payment]
            properties:
              region: {type: integer}
              neighbour: {type: integer}
              import_mw: {type: number}
              payment: {type: number}
              links_import_mw: {type: number, description: "The part of `import_mw` that HVDC links bring, measured at their middles."}
              links_payment: {type: number}
              ties:
                type: array
                description: Only under the lower of the two regions, and from format 3. Each has the import over one branch, and its price.
                items:
                  type: object
                  additionalProperties: false
                  required: [branch, mw, price]
                  properties: {branch: {type: integer}, mw: {type: number}, price: {type: number}}
        regions:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [region, covered, inputs, headroom_mw, settlement, cost, load_mw, boundary, stand_in]
            properties:
              region: {type: integer}
              covered: {type: integer, description: "The interval in which the region computed its part: an earlier one if it is held, and 0 if it is undispatched."}
              inputs: {type: integer, description: "The interval that its loads dated from; 0 if it had only its base case."}
              inputs_commitment: {type: string, pattern: "^[0-9a-f]{64}$", description: "A salted hash of all that it bid, which its operator can open in a dispute."}
              headroom_mw: {type: integer, description: "What its generators offered beyond their set points when it was last covered, by its own word; 0 if it keeps that private."}
              settlement: {type: number, description: "The figure to settle on: the sum of its exchanges' payments. Positive if it owes."}
              reserve_settlement: {type: number, description: "What it owes for reserve as well, in a pool that has products."}
              cost: {type: number, description: "The operator's own figure."}
              load_mw: {type: number}
              ruled:
                type: array
                description: The schedules of outside networks, and of links to them, on which it was dispatched in place of its own figures.
                items:
                  type: object
                  required: [mw]
                  properties:
                    network: {type: integer}
                    link: {type: integer}
                    mw: {type: number}
              adder_cost: {type: number, description: "The part of its `cost` that its stores' worths make. Nobody is paid it."}
              loss_mw: {type: number, description: "What its buses take of the losses, or last took if it is absent. It is not in `load_mw`."}
              load_payment: {type: number, description: "The operator's own figure. Left out if the region has no prices."}
              generator_revenue: {type: number, description: "Likewise."}
              boundary: {$ref: "#/components/schemas/Hash"}
              stand_in: {$ref: "#/components/schemas/Hash"}
              starts:
                type: array
                description: "The last set points of an absent region's generators that this dispatch gives none. They ramp from there once it is back."
                items:
                  type: object
                  additionalProperties: false
                  required: [gen, mw]
                  properties:
                    gen: {type: integer}
                    mw: {type: number}
                    mwh: {type: number, description: "A store's energy in the last dispatch that covered it."}
                    covered: {type: integer, description: "That dispatch's interval. Only a store has it."}
              checked_contingencies: {type: integer, description: "Among its lines, and the ties that start in it."}
              skipped_contingencies: {type: integer}
              singular_contingencies: {type: integer}
              unguarded: {type: boolean}
              watched_branches: {type: integer}
        certificate:
          type: object
          additionalProperties: false
          required: [pool, version, roster, rounds, parts, seal_key, seal, voters, ballot, confirmed, receipts]
          properties:
            pool: {$ref: "#/components/schemas/Hash"}
            version: {type: integer}
            roster: {$ref: "#/components/schemas/Hash"}
            rounds: {$ref: "#/components/schemas/Hash"}
            parts: {$ref: "#/components/schemas/Hash"}
            outages: {$ref: "#/components/schemas/Hash"}
            seal_key: {$ref: "#/components/schemas/Hash"}
            seal: {$ref: "#/components/schemas/Signature"}
            voters: {$ref: "#/components/schemas/Voters"}
            ballot: {$ref: "#/components/schemas/Ballot"}
            confirmed: {$ref: "#/components/schemas/Confirmed"}
            receipts: {$ref: "#/components/schemas/Receipts"}

    Voters:
      type: string
      pattern: "^[0-9a-f]{64}$"
      description: The roster whose members confirmed the outcome. It is the outcome's own, or a newer one.

    Ballot:
      type: object
      description: The final round that they confirmed.
      additionalProperties: false
      required: [turn, round]
      properties: {turn: {type: integer}, round: {type: integer}}

    Confirmed:
      type: object
      description: One BLS signature by a quorum of the agents. Only a refusal of format 1 or 2 that has every replica's receipt may lack it.
      additionalProperties: false
      required: [signers, signature]
      properties:
        signers: {type: string, pattern: "^([0-9a-f]{2})+$", description: A bitmap of the agents by index.}
        signature: {type: string, pattern: "^[0-9a-f]{96}$"}

    Receipts:
      type: array
      description: The replicas' confirmations. Each also says that the whole outcome is on that replica's disk.
      items:
        type: object
        additionalProperties: false
        required: [replica, signature]
        properties:
          replica: {type: integer}
          signature: {$ref: "#/components/schemas/Signature"}

    Refusal:
      type: object
      additionalProperties: false
      required: [kind, interval, first_interval, digest, in_force, previous, reason, certificate]
      properties:
        kind: {type: string, enum: [refusal]}
        interval: {$ref: "#/components/schemas/Interval"}
        first_interval: {$ref: "#/components/schemas/Interval"}
        digest: {$ref: "#/components/schemas/Hash"}
        in_force: {type: integer}
        previous: {$ref: "#/components/schemas/Hash"}
        reason: {type: string}
        reason_bytes: {type: string, format: byte, description: "The signed reason, only if it is not UTF-8."}
        certificate:
          type: object
          additionalProperties: false
          required: [pool, version, roster, voters, ballot, receipts]
          properties:
            pool: {$ref: "#/components/schemas/Hash"}
            version: {type: integer}
            roster: {$ref: "#/components/schemas/Hash"}
            voters: {$ref: "#/components/schemas/Voters"}
            ballot: {$ref: "#/components/schemas/Ballot"}
            confirmed: {$ref: "#/components/schemas/Confirmed"}
            receipts: {$ref: "#/components/schemas/Receipts"}

    Notice:
      type: object
      description: |
        Every replica's signed word that these intervals can only be refused, and which dispatch stays in force.
        It stands for their refusal until enough agents are back to commit that.
      additionalProperties: false
      required: [kind, interval, first_interval, digest, in_force, previous, certificate]
      properties:
        kind: {type: string, enum: [notice]}
        interval: {$ref: "#/components/schemas/Interval"}
        first_interval: {$ref: "#/components/schemas/Interval"}
        digest: {$ref: "#/components/schemas/Hash"}
        in_force: {type: integer}
        previous: {$ref: "#/components/schemas/Hash"}
        certificate:
          type: object
          additionalProperties: false
          required: [pool, version, roster, turn, signatures]
          properties:
            pool: {$ref: "#/components/schemas/Hash"}
            version: {type: integer}
            roster: {$ref: "#/components/schemas/Hash"}
            turn: {type: integer}
            signatures:
              type: array
              items:
                type: object
                additionalProperties: false
                required: [replica, signature]
                properties:
                  replica: {type: integer}
                  signature: {$ref: "#/components/schemas/Signature"}

    Proof:
      type: object
      additionalProperties: false
      required: [kind, offence, party, interval, round, digest, pool, version, roster, key]
      properties:
        kind: {type: string, enum: [proof]}
        offence: {$ref: "#/components/schemas/Offence"}
        party: {$ref: "#/components/schemas/Party"}
        interval: {type: integer}
        round: {type: integer}
        digest: {$ref: "#/components/schemas/Hash"}
        pool: {$ref: "#/components/schemas/Hash"}
        version: {type: integer}
        roster: {$ref: "#/components/schemas/Hash"}
        key: {$ref: "#/components/schemas/Hash"}
        headers:
          type: array
          description: Two for an equivocation, which may be of different turns and rosters, and one for a miscomputation.
          items:
            type: object
            additionalProperties: false
            required: [roster, interval, turn, round, leader, final, refuses, previous, parent, inputs, update, signature]
            properties:
              roster: {$ref: "#/components/schemas/Hash"}
              interval: {type: integer}
              turn: {type: integer}
              round: {type: integer}
              leader: {type: integer}
              final: {type: boolean}
              refuses: {type: boolean}
              previous: {$ref: "#/components/schemas/Hash"}
              parent: {$ref: "#/components/schemas/Hash"}
              inputs: {$ref: "#/components/schemas/Hash"}
              update: {$ref: "#/components/schemas/Hash"}
              nonces: {type: string, pattern: "^[0-9a-f]{128}$", description: Only the final header of a new dispatch has them.}
              signature: {$ref: "#/components/schemas/Signature"}
        reports:
          type: array
          description: The two of a double report, or the one of a contradiction.
          items:
            type: object
            additionalProperties: false
            required: [interval, region, round, incarnation, answers, base_mw, digest, signature, encoding]
            properties:
              interval: {type: integer}
              region: {type: integer}
              round: {type: integer}
              incarnation: {type: string, pattern: "^[0-9]+$"}
              answers: {$ref: "#/components/schemas/Hash"}
              base_mw: {type: array, maxItems: 256, items: {type: number}}
              digest: {$ref: "#/components/schemas/Hash"}
              signature: {$ref: "#/components/schemas/Signature"}
              encoding: {type: string, format: byte}
        evidence: {type: string, format: byte, description: "A miscomputation's round, and the reports that it names."}
        equivalent: {type: string, format: byte, description: "The network that a contradiction's report names."}
        lines: {type: string, format: byte, description: "The terms of the lines that its result limits, if it has a result."}

    ProofNote:
      type: object
      additionalProperties: false
      required: [digest, offence, party, interval, round, detected_round, detected_ms]
      properties:
        digest: {$ref: "#/components/schemas/Hash"}
        offence: {$ref: "#/components/schemas/Offence"}
        party: {$ref: "#/components/schemas/Party"}
        interval: {type: integer}
        round: {type: integer}
        detected_round: {type: integer, description: The newest round that the replica had seen begin when it got the proof.}
        detected_ms: {type: integer}

    Contrast:
      type: object
      additionalProperties: false
      required: [finding, left, right, rows]
      properties:
        finding: {type: string}
        left: {type: string}
        right: {type: string}
        rows:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [field, left, right, differs]
            properties: {field: {type: string}, left: {type: string}, right: {type: string}, differs: {type: boolean}}

    Summary:
      type: object
      additionalProperties: false
      required: [interval, first_interval, status, state, in_force, digest, roster_version, absent, penalty, rounds, elapsed_ms, proofs]
      properties:
        interval: {$ref: "#/components/schemas/Interval"}
        first_interval: {$ref: "#/components/schemas/Interval"}
        status: {type: string, enum: [saved, refused]}
        pending: {type: boolean, description: "It is refused by a notice, whose digest this has, and is not yet committed."}
        state: {$ref: "#/components/schemas/State"}
        in_force: {type: integer}
        digest: {$ref: "#/components/schemas/Hash"}
        roster_version: {type: integer, description: "The version of the roster under which it was signed, whose names apply to it."}
        reason: {type: string, description: "The signed text, with that roster's names added after their numbers."}
        opened_ms: {type: integer}
        absent: {$ref: "#/components/schemas/Regions"}
        outdated: {$ref: "#/components/schemas/Outdated"}
        totals: {$ref: "#/components/schemas/Totals"}
        penalty: {type: number, description: "The dispatch's, in $/h; 0 in a refusal."}
        requirements: {$ref: "#/components/schemas/Requirements"}
        rounds: {type: integer}
        elapsed_ms: {type: integer}
        proofs: {type: array, items: {$ref: "#/components/schemas/ProofNote"}}

    Totals:
      type: object
      description: Prices, payment and revenue are the operators' own figures, over the regions that have prices.
      required: [generation_mw, load_mw, net_export_mw, headroom_mw, settlement, cost, constraints, shortage_mw, surplus_mw, overload_mw]
      properties:
        generation_mw: {type: number}
        load_mw: {type: number, description: Served or not.}
        net_export_mw: {type: number}
        loss_mw: {type: number}
        stored_mwh: {type: number, description: "The sum of the stores' `mwh`. Left out if there is none."}
        settlement: {type: number, description: "What is owed to other regions, in $/h: the figure to settle on."}
        cost: {type: number}
        load_payment: {type: number}
        generator_revenue: {type: number}
        min_lmp: {type: number}
        mean_lmp: {type: number, description: "Weighted by the load that is served. It is the plain mean of the buses' prices if there is none, or if negative loads would take it beyond all of them."}
        max_lmp: {type: number}
        constraints: {type: integer, description: "The binding ratings, pairs and interfaces."}
        checked_contingencies: {type: integer}
        skipped_contingencies: {type: integer, description: Those whose loss would split an island.}
        unchecked_contingencies: {type: integer, description: "Those whose loss would leave the network as good as singular, and those of an unguarded region or of an undispatched one with no stand-in. The dispatch is N-1 secure only if there are none, and no region is unguarded."}
        unguarded_regions: {type: integer, description: "Only in format 3: absent regions whose lines were left out of N-1. What that leaves over is among the violations."}
        watched_branches: {type: integer, description: Those that had an emergency rating to keep.}
        headroom_mw: {type: number, description: "Of the regions that are present, by their own word."}
        shortage_mw: {type: number}
        surplus_mw: {type: number}
        overload_mw: {type: number}

    RegionSummary:
      allOf:
        - {$ref: "#/components/schemas/Totals"}
        - type: object
          required: [region, absent, covered, inputs, binding, violations]
          properties:
            region: {type: integer}
            absent: {type: boolean}
            unguarded: {type: boolean, description: "Only in format 3: it is absent, and its lines were left out of N-1."}
            covered: {type: integer}
            inputs: {type: integer}
            violations: {type: array, items: {$ref: "#/components/schemas/Violation"}}
            binding:
              type: array
              items:
                type: object
                description: A branch's rating, its emergency rating for the loss of the branch `contingency` or for a `named_contingency`, or an interface.
                required: [shadow_price, region]
                properties:
                  {branch: {type: integer}, contingency: {type: integer}, named_contingency: {type: integer}, interface: {type: integer},
                   shadow_price: {type: number}, overload_mw: {type: number}, region: {type: integer}}

    Waits:
      type: object
      additionalProperties: false
      required: [interval, words]
      properties:
        interval: {$ref: "#/components/schemas/Interval"}
        words:
          type: array
          items:
            type: object
            additionalProperties: false
            description: It has either `account` or `missing`.
            required: [replica]
            properties:
              replica: {type: integer, description: Whose word it is. A console gives 0 for a URL that the roster does not list.}
              url: {type: string, description: Where a console asked.}
              account: {$ref: "#/components/schemas/Account"}
              missing: {type: string, description: Why there is no account.}

    Account:
      type: object
      additionalProperties: false
      required: [led, elapsed_ms, steps, awaited, more_late]
      properties:
        led: {type: boolean, description: The replica was the leader at the end.}
        elapsed_ms: {type: integer, description: From the opening until it had committed the outcome.}
        steps:
          type: array
          description: That time, divided among what the interval was waiting for. The longest is first.
          items:
            type: object
            additionalProperties: false
            required: [step, ms]
            properties: {step: {$ref: "#/components/schemas/Step"}, ms: {type: integer}}
        awaited:
          type: array
          description: >-
            The replicas that it waited for, and the ten agents that it waited for longest. The longest
            wait is first. Several parties may be awaited at once, so these do not add up.
          items:
            type: object
            additionalProperties: false
            required: [party, ms, for, late_ms]
            properties:
              party: {$ref: "#/components/schemas/Party"}
              ms: {type: integer, description: "For an agent, from when another had given the same answer."}
              for: {$ref: "#/components/schemas/Step"}
              late_ms: {type: integer, description: "For an agent, the part of `ms` in which a quorum had answered."}
              left_out: {type: boolean, description: The replica gave up on that agent.}
        more_late: {type: integer, description: How many further agents were over 0.3 s behind a quorum.}

    Step: {type: string, pattern: "^[a-z ]{1,24}$", description: "Such as `opening report` or `solve`. A later release may add more."}

    Explanation:
      type: object
      additionalProperties: false
      description: In $/MWh. `energy`, `loss` and `congestion` add up to `lmp`, as in the table of prices.
      required: [interval, bus, region, lmp, energy, loss, congestion]
      properties:
        interval: {$ref: "#/components/schemas/Interval"}
        bus: {type: integer}
        region: {type: integer}
        lmp: {type: number}
        status: {$ref: "#/components/schemas/PriceStatus"}
        priced_as: {$ref: "#/components/schemas/PricedAs"}
        energy: {type: number}
        loss: {type: number}
        congestion: {type: number}
        no_split: {type: string, description: "Why there is no `split`. A replica has the networks of up to a day's dispatches, until it restarts."}
        split:
          type: object
          additionalProperties: false
          description: |
            `island`, each limit's `price` and `unexplained` add up to `congestion`. Nothing signs `island`, or a limit's
            shift factor, flow and rating. `tieline console` gives a split only if a majority of replicas agree on those.
          required: [island, limits, unexplained]
          properties:
            island: {type: number, description: "How much dearer than the pool the bus's island is, if the grid is in pieces. With losses, the mean congestion at its loads."}
            unexplained: {type: number, description: "Rounding, unless a region's prices do not follow from its own network."}
            limits:
              type: array
              description: Every binding limit.
              items:
                type: object
                additionalProperties: false
                required: [region, shadow_price, shift_factor, price, flow_mw, limit_mw]
                properties:
                  branch: {type: integer}
                  contingency: {type: integer}
                  named_contingency: {type: integer}
                  interface: {type: integer}
                  region: {type: integer}
                  shadow_price: {type: number}
                  overload_mw: {type: number}
                  shift_factor: {type: number, description: "The MW on the limit for each put in at the bus, and taken out by its island's loads."}
                  price: {type: number, description: Minus the shadow price times the shift factor.}
                  flow_mw: {type: number, description: "From→to, and after the loss of any `contingency`."}
                  limit_mw: {type: number, description: "The rating, the emergency rating, or the interface's limit that binds."}

    Base:
      type: object
      description: Names a saved dispatch, such as the one that an outlook follows.
      additionalProperties: false
      required: [roster, interval, dispatch]
      properties: {roster: {$ref: "#/components/schemas/Hash"}, interval: {$ref: "#/components/schemas/Interval"}, dispatch: {$ref: "#/components/schemas/Hash"}}

    OperatorSignatures:
      type: array
      description: By rising region.
      items:
        type: object
        additionalProperties: false
        required: [region, signature]
        properties: {region: {type: integer}, signature: {type: string, pattern: "^[0-9a-f]{128}$"}}

    Correction:
      type: object
      additionalProperties: false
      required: [roster, first, region, inputs_commitment, reason, proposed_ms, leaves]
      properties:
        roster: {$ref: "#/components/schemas/Hash"}
        first: {$ref: "#/components/schemas/Base"}
        region: {type: integer, description: That proposes it. Only its inputs differ.}
        inputs_commitment: {$ref: "#/components/schemas/Hash"}
        reason: {type: string}
        proposed_ms: {type: integer}
        without: {type: array, items: {type: integer}, description: "Regions that bid, and that the rerun holds as if they had been absent; rising."}
        leaves: {$ref: "#/components/schemas/OperatorSignatures"}

    RevisionKey:
      type: string
      description: Its interval, the version of the roster that signed it, the interval after which it was solved, and its digest. Keys are ordered by those in turn.
      pattern: "^([0-9]+-){3}[0-9a-f]{64}$"

    Revision:
      type: object
      additionalProperties: false
      required: [kind, digest, correction, after, figures]
      properties:
        kind: {type: string, enum: [revision, draft]}
        digest: {$ref: "#/components/schemas/Hash"}
        correction: {$ref: "#/components/schemas/Correction"}
        after: {$ref: "#/components/schemas/Base"}
        consents: {$ref: "#/components/schemas/OperatorSignatures"}
        figures: {type: object, description: "The fields of a `Dispatch`, but its `kind` is `rerun`, and `opened_ms` is when it was solved."}

    Amendment:
      type: object
      additionalProperties: false
      required: [version, parent, reason, consents]
      properties:
        version: {type: integer}
        parent: {$ref: "#/components/schemas/Hash"}
        format: {type: integer, description: The format to switch to. Such an amendment changes nothing else.}
        reason: {type: string}
        enrol: {type: array, items: {type: object, required: [party, keys, signature]}}
        remove: {$ref: "#/components/schemas/Regions"}
        settings: {type: object}
        stand_ins: {type: array, items: {type: object, required: [region, cipher, key_digest, signature, sender, keys]}}
        first_interval: {type: integer, description: The earliest that may be dispatched under the new roster.}
        closes: {type: integer, description: "Only in a switch from format 1 or 2: the last interval of the ledger before it."}
        refused:
          type: array
          description: "Likewise: all that ledger's refusals, in order."
          items:
            type: object
            required: [first_interval, interval, digest]
            properties: {first_interval: {type: integer}, interval: {type: integer}, digest: {$ref: "#/components/schemas/Hash"}}
        convicted: {type: array, items: {type: string}, description: "Only in a switch to format 3 or 5: the keys that stay barred."}
        consents:
          type: array
          items:
            type: object
            required: [region, signature]
            properties: {region: {type: integer}, signature: {$ref: "#/components/schemas/Signature"}}

    Status:
      type: object
      additionalProperties: false
      required: [replica, pool, fingerprint, version, recovering, leader, turn, committed, snapshot]
      properties:
        replica: {type: integer}
        pool: {type: string}
        fingerprint: {$ref: "#/components/schemas/Hash"}
        version: {type: integer}
        recovering: {type: boolean}
        leader: {type: integer, description: 0 if it follows none.}
        turn: {type: integer, description: "The newest that it knows to have begun. The replicas lead by turns, in the order of their numbers."}
        committed: {type: integer}
        last_known:
          type: object
          description: What this replica's own ledger ends on. It is missing if that is damaged.
          additionalProperties: false
          required: [latest, in_force, state]
          properties:
            latest: {type: integer}
            in_force: {type: integer}
            state: {$ref: "#/components/schemas/State"}
            outdated: {$ref: "#/components/schemas/Outdated"}
            age_ms: {type: integer}
            notice: {$ref: "#/components/schemas/Notice"}
        wrong_clocks:
          type: array
          description: The parties whose clocks are a second or more from the median of those in the snapshot.
          items: {type: object, required: [party, ahead_ms], properties: {party: {$ref: "#/components/schemas/Party"}, ahead_ms: {type: integer}}}
        verified:
          type: object
          description: Only from `tieline console`, whose `replica` is 0. It says how each replica has answered it.
          additionalProperties: false
          required: [sources, majority, word_of, proofs]
          properties:
            sources:
              type: array
              items:
                type: object
                additionalProperties: false
                required: [replica, url, state, committed]
                properties:
                  replica: {type: integer, description: 0 if the roster lists none at this URL.}
                  url: {type: string}
                  state: {type: string, enum: [asking, vouching, wrong, silent, recovering, no_majority, unauthorized]}
                  detail: {type: string}
                  committed: {type: integer}
                  wrong:
                    type: object
                    description: Its last answer that no honest replica gives.
                    required: [kind, detail, at_ms]
                    properties: {kind: {type: string, enum: [altered, old]}, detail: {type: string}, at_ms: {type: integer}}
            majority: {type: integer}
            word_of: {type: string, description: "The URL of the replica whose `snapshot` this is, if any gives one."}
            proofs: {type: integer, description: How many lies are known.}
            forked: {type: string, description: "How two fully signed outcomes contradict each other, if they do."}
            needs_format: {type: integer, description: "The format that the pool has switched to, if this console's program does not know it."}
        snapshot:
          type: object
          description: The running interval and the other parties. It may gain fields.
          required: [peers, interval, phase, round, progress, reported, late, absent, left_out, disconnected, barred]
          properties:
            peers:
              type: array
              items:
                type: object
                required: [replica, up, recovering, committed]
                properties: {replica: {type: integer}, up: {type: boolean}, recovering: {type: boolean}, committed: {type: integer}}
            interval: {type: integer, description: The oldest that is not committed.}
            phase: {type: string, enum: [idle, collecting, optimising, sealing, refusing]}
            opened: {type: string, format: date-time, description: In the future while it is idle.}
            round: {type: integer, description: The last certified.}
            progress:
              type: array
              description: How far each round was from the optimum.
              items:
                type: object
                required: [round, mismatch_mw, price, overload_mw]
                properties: {round: {type: integer}, mismatch_mw: {type: number}, price: {type: number}, overload_mw: {type: number}}
            last_progress:
              description: The same for the interval just committed, if this replica took part in it.
              type: array
              items:
                type: object
                required: [round, mismatch_mw, price, overload_mw]
                properties: {round: {type: integer}, mismatch_mw: {type: number}, price: {type: number}, overload_mw: {type: number}}
            reported: {type: integer, description: How many agents have opened the interval.}
            late: {$ref: "#/components/schemas/Regions"}
            absent: {$ref: "#/components/schemas/Regions"}
            left_out:
              type: array
              description: Why this replica would leave those regions out of the open interval. Between intervals, it is of the one just committed.
              items:
                type: object
                required: [region, reason]
                properties: {region: {type: integer}, reason: {type: string}}
            disconnected: {$ref: "#/components/schemas/Regions"}
            followers_away: {$ref: "#/components/schemas/Regions"}
            barred: {type: array, items: {$ref: "#/components/schemas/Party"}}
            clocks:
              type: array
              nullable: true
              description: How far the clock of each party that this replica hears is ahead of its own, less the time that a message takes.
              items:
                type: object
                required: [party, ahead_ms]
                properties: {party: {$ref: "#/components/schemas/Party"}, ahead_ms: {type: integer}}
            sync_ms: {type: number, description: The median time of the last nine syncs of its disk.}
            format: {type: integer, description: The format in force. A party whose program does not know it is left behind.}
            preparing: {type: boolean, description: "It, or an agent that it hears, is still studying the network for the next opening. That interval would only be slower."}
            awaits_notes: {type: boolean, description: "Its disk was emptied or restored, and it may still lack some of the regions' vaults. It votes and serves reads, but is not ready."}
            awaits_agents: {type: boolean, description: "Since it started, neither a quorum of the agents nor most other replicas have shown it that its disk is not old. It cannot say what is newest, or refuse an interval."}
            programs:
              type: array
              description: What this replica runs, and what each party said that it runs when it last connected.
              items:
                type: object
                required: [version, format, parties]
                properties:
                  version: {type: string}
                  format: {type: integer, description: The newest that the program knows.}
                  parties: {type: array, items: {$ref: "#/components/schemas/Party"}}
