openapi: 3.1.0
info:
  title: fleetbrain
  version: "1"
  description: |
    The API of every brain; reference/api.md explains it. Every request is idempotent. `x-role` is
    the lowest role that may call an operation: metrics, read, submit or admin. The pages in
    operations/ explain the operations tagged `cluster`. Each GET also answers HEAD. The dashboard's
    files are not listed.

    Send one unique value of the header `Idempotency-Key` in all attempts of a write, which then
    takes effect once. A site keeps its newest 100,000 keys.

    - A copy of a successful write has the same key, token name, URL and body. It changes nothing,
      and returns the current state. A copy of a group's partial cancellation completes that.
    - A copy of a cancellation, priority, retry or resolution that got 404 or 409 gets the same
      refusal. The exception is a requeue while the site is awaiting resume.
    - The key of a robot's release or of a member change is recorded just after the response.
    - A brain keeps the keys of its newest 1,000 drains and resumptions until it restarts.

    A POST gets 429 if it has waited unread for 3 s, or for 0.2 s if its client has closed the
    connection. Without a key, a write other than a submission also gets 429 in two more cases:

    - It has waited unread for 1 s.
    - It arrives on a connection that was silent for 0.2 s, and that its client has closed.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: https://{host}:{port}
    description: The api_address of any brain
    variables:
      host: {default: fleetbrain.internal}
      port: {default: "7402"}
security:
  - token: []

paths:
  /v1/access:
    get:
      operationId: getAccess
      summary: Read the token's name and role, and the API address of each brain
      x-role: read
      responses:
        "200":
          description: The token and the brains
          content: {application/json: {schema: {$ref: "#/components/schemas/Access"}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites:
    get:
      operationId: listSites
      summary: List the sites in the brain's configuration
      x-role: read
      responses:
        "200":
          description: The sites
          content: {application/json: {schema: {$ref: "#/components/schemas/SiteList"}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/tasks:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: submitTasks
      summary: Submit one task or many
      x-role: submit
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/NewTask"
                - $ref: "#/components/schemas/NewTasks"
      responses:
        "200":
          description: The task was accepted before; or the result for each of many tasks
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/AcceptedTask"
                  - $ref: "#/components/schemas/SubmitResults"
        "201":
          description: The task is new
          content: {application/json: {schema: {$ref: "#/components/schemas/AcceptedTask"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}
    get:
      operationId: listTasks
      summary: List tasks in byte order of their ids
      x-role: read
      parameters:
        - name: state
          in: query
          description: A state, or `alarm` for tasks with an alarm
          schema:
            enum: [queued, assigned, started, in_doubt, picked, failed, cancelled, alarm]
        - {name: group, in: query, schema: {$ref: "#/components/schemas/TaskId"}}
        - {name: after, in: query, description: The previous page's `next`, schema: {type: string}}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page, which can be short or empty before the end
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskPage"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/tasks/{id}:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/id"}]
    get:
      operationId: getTask
      summary: Read a task
      x-role: read
      responses:
        "200": {$ref: "#/components/responses/Task"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/tasks/{id}/trace:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/id"}]
    get:
      operationId: getTaskTrace
      summary: Read where the time of each attempt went
      x-role: read
      responses:
        "200":
          description: The trace
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskTrace"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/tasks/{id}/cancel:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/id"}]
    post:
      operationId: cancelTask
      summary: Cancel a task that has not started
      x-role: submit
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses:
        "200": {$ref: "#/components/responses/Task"}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/tasks/{id}/resolve:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/id"}]
    post:
      operationId: resolveTask
      summary: Resolve a task that is in doubt
      description: The resolution `queued` gets 429 until the attempt's permit has expired.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Resolution"}}}
      responses:
        "200": {$ref: "#/components/responses/Task"}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/tasks/{id}/retry:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/id"}]
    post:
      operationId: retryTask
      summary: Queue a task again that is `retryable`
      description: >
        The task becomes the newest one. `failed_attempts` and `returned_attempts` return to 0, and
        `retries` increases. A repeated request changes nothing, even if the task has failed again.
        A task that an operator resolved as `failed` gets 409.
      x-role: submit
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [attempt]
              additionalProperties: false
              properties:
                attempt: {type: integer, minimum: 1, description: The task's `attempt` as it was read}
      responses:
        "200": {$ref: "#/components/responses/Task"}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/tasks/{id}/priority:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/id"}]
    post:
      operationId: setTaskPriority
      summary: Change the priority of a task that can still run
      description: >
        Without an Idempotency-Key, a change back to one of the last 16 priorities that the task got
        without a key gets 409. It may be a delayed copy.
      x-role: submit
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [priority]
              additionalProperties: false
              properties:
                priority: {type: integer, minimum: -1000, maximum: 1000}
      responses:
        "200": {$ref: "#/components/responses/Task"}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/resolutions:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: resolveTasks
      summary: Resolve many tasks that are in doubt, each like resolveTask
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Resolutions"}}}
      responses:
        "200":
          description: The result for each task, in order
          content: {application/json: {schema: {$ref: "#/components/schemas/SubmitResults"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/groups/{group}:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/group"}]
    get:
      operationId: getGroup
      summary: Count a group's tasks by state
      x-role: read
      responses: &group_responses
        "200":
          description: The group
          content: {application/json: {schema: {$ref: "#/components/schemas/Group"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/groups/{group}/cancel:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/group"}]
    post:
      operationId: cancelGroup
      summary: Cancel the group's tasks that have not started
      description: >
        Each commit cancels 1,000 tasks. The group stays open to new tasks, which only a request
        with a new Idempotency-Key, or without one, cancels.
      x-role: submit
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses: *group_responses

  /v1/sites/{site}/expired-tasks:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: listExpiredTasks
      summary: List the closed tasks that may be purged; 409 unless retention_days is set
      x-role: read
      parameters:
        - {name: after, in: query, description: The previous page's `next`, schema: {type: string}}
        - name: now
          in: query
          description: The client's Unix time. A task must have expired by this clock too
          schema: {type: integer, minimum: 0, maximum: 4294967295}
      responses:
        "200":
          description: A page, which can be short or empty before the end
          content: {application/json: {schema: {$ref: "#/components/schemas/TaskPage"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/expired-tasks/purge:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: purgeTasks
      summary: Delete those of these tasks that have expired, with their picks
      description: >
        The response is 409 without retention_days, before ledger version 5, and while the site is
        awaiting resume. Picks are purged in order, and never beyond one that has not expired.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [ids]
              additionalProperties: false
              properties:
                ids:
                  type: array
                  minItems: 1
                  maxItems: 250
                  items: {$ref: "#/components/schemas/TaskId"}
      responses:
        "200":
          description: The number of tasks that this request has deleted
          content:
            application/json:
              schema:
                type: object
                required: [purged]
                properties: {purged: {$ref: "#/components/schemas/Count"}}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/audit:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: readAuditLog
      summary: List the site's administrative actions, oldest first
      x-role: read
      parameters:
        - name: after
          in: query
          description: The `sequence` of an entry
          schema: {type: integer, minimum: 0, maximum: 4294967295, default: 0}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page, which can be short before the end
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/picks:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: readPicks
      summary: Read the gapless feed of saved picks
      description: >
        A cursor is opaque, and is never issued twice. A wait ends if the client closes its
        direction of the connection. A cursor gets 400 if it precedes a purged pick, is of a later
        generation than the ledger's, or was issued by 0.1.0 in a discarded generation. Any other
        cursor of a discarded generation waits for the robots' reports. After the resume, it gets
        400 at a pick that it may have passed, while that pick's robot has no complete report. A
        resolved pick can have another `attempt` in each history, so match it by `task_id`.
      x-role: read
      parameters: &feed_parameters
        - name: after
          in: query
          description: A cursor; `0` is the start, and `end` the current end
          schema: {type: string, default: "0"}
        - name: limit
          in: query
          schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
        - name: wait
          in: query
          description: If there is no entry yet, the seconds to wait for one
          schema: {type: number, minimum: 0, maximum: 60, default: 0}
      responses:
        "200":
          description: A page, which is empty only at the end of the feed
          content: {application/json: {schema: {$ref: "#/components/schemas/PickPage"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/events:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: readEvents
      summary: Read the gapless feed of picks, failures, cancellations, doubts and resolutions
      description: >
        From before ledger version 3, the feed has only the picks. After a recovery, `sequence` can
        go back or skip a pick that was read. A repeated `picked` has `possible_repeat`.
      x-role: read
      parameters: *feed_parameters
      responses:
        "200":
          description: A page, which is empty only at the end of the feed
          content: {application/json: {schema: {$ref: "#/components/schemas/EventPage"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/counts:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: readCounts
      summary: Count transitions per day, in an inclusive range
      description: >
        The default range is all days. Counts from before ledger version 3 stay on their UTC date.
      x-role: read
      parameters:
        - {name: from, in: query, schema: {type: string, format: date}}
        - {name: to, in: query, schema: {type: string, format: date}}
        - name: time_zone
          in: query
          description: An IANA name such as Europe/Berlin
          schema: {type: string, default: UTC}
      responses:
        "200":
          description: The days with activity
          content: {application/json: {schema: {$ref: "#/components/schemas/Counts"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/status:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: getSiteStatus
      summary: Count tasks by state and robots by mode, and report the load of brains
      x-role: read
      parameters:
        - name: history
          in: query
          description: How many of the newest one-second samples to return
          schema: {type: integer, minimum: 0, maximum: 600, default: 0}
      responses:
        "200":
          description: The status
          content: {application/json: {schema: {$ref: "#/components/schemas/SiteStatus"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/timings:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: getSiteTimings
      summary: Read the slowest robots, and the peaks of demand
      x-role: read
      responses:
        "200":
          description: What the site's leader has received during its term
          content: {application/json: {schema: {$ref: "#/components/schemas/SiteTimings"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/robots:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: listRobots
      summary: List robots in order of number
      x-role: read
      parameters:
        - name: mode
          in: query
          description: A mode, or `local` for starting, no_reply, refused and offline together
          schema:
            enum: [unknown, cloud, starting, no_reply, refused, offline, disabled, taken_over,
                   local, quarantined, suspended, paused, needs_help]
        - {name: access_point, in: query, schema: {type: string}}
        - name: after
          in: query
          description: The previous page's `next`
          schema: {$ref: "#/components/schemas/RobotNumber"}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page, which can be short or empty before the end
          content: {application/json: {schema: {$ref: "#/components/schemas/RobotPage"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/robots/{robot}:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    get:
      operationId: getRobot
      summary: Read a robot and its timeline
      x-role: read
      responses:
        "200": &robot_response
          description: The robot, with `timeline`
          content: {application/json: {schema: {$ref: "#/components/schemas/Robot"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/robots/{robot}/enroll:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    post:
      operationId: enrollRobot
      summary: Record a robot, or allow a disabled one again
      description: >
        Derive the new key with the response's `key_generation`, which enrolling keeps. In the
        request, send the generation that was read, or 0 for an unknown robot. At another generation
        the response is 409, also for a copy with the same Idempotency-Key.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                key_generation: {type: integer, minimum: 0, description: The expected generation}
                pool: {type: string, description: The pool that its credentials name from now on}
      responses: &access_responses
        "200": *robot_response
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/robots/{robot}/disable:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    post:
      operationId: disableRobot
      summary: Revoke a robot's key, its grants and its unstarted task
      description: >
        The ledger refuses the key at once, and brains do from their next load report.
        `key_generation` is as for enrollRobot. A repetition gets 200 while the robot is disabled.
        Do not send a request if the robot was read as `disabled`: a delayed copy could undo a later
        enrollment.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                key_generation: {type: integer, minimum: 0, description: The expected generation}
      responses: *access_responses

  /v1/sites/{site}/robots/{robot}/release:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    post:
      operationId: releaseRobot
      summary: End a robot's quarantine, and let a suspended robot take its test task now
      description: >
        The ledger stores the release, so it outlasts a change of leader. A leader may answer 429 in
        its first second.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses:
        "200": *robot_response
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/robots/{robot}/pause:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    post:
      operationId: pauseRobot
      summary: Let a robot finish its pick, and take no other
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses:
        "200": *robot_response
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/robots/{robot}/resume:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    post:
      operationId: resumeRobot
      summary: End a robot's pause
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses:
        "200": *robot_response
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/robots/{robot}/takeover:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    post:
      operationId: startTakeover
      summary: Take a robot from its policy
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [session]
              properties:
                session: &session
                  type: string
                  minLength: 16
                  maxLength: 128
                  description: A random secret of the operator's choice
                force: {type: boolean, description: Also from another session}
      responses: *access_responses

  /v1/sites/{site}/robots/{robot}/takeover/end:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    post:
      operationId: endTakeover
      summary: Return a robot to its policy; without `session`, whoever has taken it over
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                session: *session
      responses: *access_responses

  /v1/sites/{site}/robots/{robot}/takeover/step:
    parameters: [{$ref: "#/components/parameters/site"}, {$ref: "#/components/parameters/robot"}]
    post:
      operationId: stepTakeover
      summary: Answer an observation with a command, and wait for the next
      x-role: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [session]
              properties:
                session: *session
                sequence: {type: [string, "null"], description: That of the last observation}
                positions: {type: object, additionalProperties: {type: number}}
                speed: {type: [number, "null"], exclusiveMinimum: 0, maximum: 1, default: 0.25}
                outputs: {type: object, additionalProperties: {type: number}}
      responses:
        "200":
          description: A newer observation or, after about a second, null
          content:
            application/json:
              schema:
                type: object
                required: [observation]
                properties:
                  observation: {$ref: "#/components/schemas/Observation"}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/pools/{pool}/model:
    parameters: &pool_parameters
      - {$ref: "#/components/parameters/site"}
      - {name: pool, in: path, required: true, schema: {type: string}}
    get:
      operationId: getModel
      summary: Read a pool's model versions and its newest rollout; see rollouts.md
      tags: [model]
      x-role: read
      responses:
        "200": &model_response
          description: The pool's model
          content: {application/json: {schema: {$ref: "#/components/schemas/Model"}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/pools/{pool}/model/compare:
    parameters: *pool_parameters
    get:
      operationId: compareModels
      summary: Compare two versions, by default those of the newest rollout
      tags: [model]
      x-role: read
      parameters:
        - {name: baseline, in: query, schema: {type: string}}
        - {name: candidate, in: query, schema: {type: string}}
      responses:
        "200":
          description: The comparison
          content: {application/json: {schema: {$ref: "#/components/schemas/ModelComparison"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/pools/{pool}/model/rollout:
    parameters: *pool_parameters
    post:
      operationId: startRollout
      summary: Start a rollout. Send each site the same request, with a token for all sites
      tags: [model]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              properties:
                version: {type: string}
                id: {type: integer, minimum: 0, description: "Above the newest; by default the next"}
                stages:
                  type: array
                  maxItems: 20
                  description: Ascending to 100. The default is 1, 10, 50 and 100
                  items:
                    type: object
                    required: [percent]
                    properties: &stage_properties
                      percent: {type: integer, maximum: 100}
                      hold: {type: boolean, description: The stage ends only by an approval}
                robots:
                  type: array
                  maxItems: 100
                  description: They get a first stage of their own, which ends by an approval
                  items:
                    type: object
                    required: [site, robot]
                    properties:
                      site: {type: string}
                      robot: {$ref: "#/components/schemas/RobotNumber"}
                stage_duration_s: {type: integer, minimum: 0, default: 60}
                min_attempts: {type: integer, minimum: 0, default: 20}
                max_slowdown_percent: {type: integer, minimum: 0, default: 20}
      responses: &model_responses
        "200": *model_response
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/pools/{pool}/model/approve:
    parameters: *pool_parameters
    post:
      operationId: approveRollout
      summary: End a stage of a rollout
      tags: [model]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id, stage]
              properties:
                id: {$ref: "#/components/schemas/Count"}
                stage: {$ref: "#/components/schemas/Count"}
      responses: *model_responses

  /v1/sites/{site}/pools/{pool}/model/rollback:
    parameters: *pool_parameters
    post:
      operationId: rollBackModel
      summary: Leave the version of the newest rollout
      tags: [model]
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version]
              properties:
                version: {type: string}
      responses: *model_responses

  /v1/sites/{site}/ledger:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: getLedgerStatus
      tags: [cluster]
      summary: Ask every replica of the site for its state
      x-role: read
      responses:
        "200": &ledger_status
          description: The ledger's members and replicas
          content: {application/json: {schema: {$ref: "#/components/schemas/LedgerStatus"}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/ledger/bootstrap:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: bootstrapLedger
      tags: [cluster]
      summary: Create the ledger of a new site
      description: >
        It needs an answer from every configured replica, and is refused if any has seen an
        election.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses:
        "202": *ledger_status
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/ledger/members:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: changeLedgerMembers
      tags: [cluster]
      summary: Start to move the ledger to these brains
      description: >
        A status with a lower `term` than the response's is a deposed leader's, and says nothing
        about the change.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [members]
              properties:
                members: &member_ids {type: array, minItems: 1, uniqueItems: true, items: {type: integer}}
                accept_no_fault_tolerance:
                  type: boolean
                  description: Without it, going from 3 or more members to fewer gets 409, unless the others are down
      responses: &membership_responses
        "202":
          description: The change has started
          content: {application/json: {schema: {$ref: "#/components/schemas/Membership"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/ledger/declare-lost:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: declareLedgerMembersLost
      tags: [cluster]
      summary: Continue without these members; asserts that no other disk was rolled back
      description: >
        Remove the members afterwards with changeLedgerMembers.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [members], properties: {members: *member_ids}}
      responses:
        "202":
          description: The remaining members no longer wait for these
          content: {application/json: {schema: {$ref: "#/components/schemas/LedgerStatus"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/ledger/choose:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: chooseLedgerHistory
      tags: [cluster]
      summary: Keep the history of one generation, and set the stores of all others aside
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [generation], properties: {generation: {type: integer}}}
      responses:
        "202":
          description: Every reachable replica has the choice
          content: {application/json: {schema: {$ref: "#/components/schemas/LedgerStatus"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/ledger/force-recover:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: forceLedgerRecovery
      tags: [cluster]
      summary: Continue from one surviving replica, in a new generation
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accept_data_loss, generation]
              properties:
                accept_data_loss: {const: true}
                generation: {type: integer, minimum: 0, description: The current generation}
      responses: *membership_responses

  /v1/sites/{site}/ledger/resume:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: resumeLedger
      tags: [cluster]
      summary: Assign tasks again after a restore, a forced recovery or a reinstatement
      description: >
        A 409 names the unreported robots that the request does not accept.
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [generation]
              additionalProperties: false
              properties:
                generation: {type: integer, minimum: 0, description: That of the site's status}
                accept_unreported:
                  description: Robots whose unreported picks may run a second time
                  type: [array, "null"]
                  maxItems: 100000
                  items: {$ref: "#/components/schemas/RobotNumber"}
                enrolled_robots:
                  description: Robots that must report or be accepted even if the ledger lacks them
                  type: [array, "null"]
                  maxItems: 100000
                  items: {$ref: "#/components/schemas/RobotNumber"}
      responses:
        "200":
          description: The site assigns tasks
          content:
            application/json:
              schema:
                type: object
                required: [generation]
                properties:
                  generation: {$ref: "#/components/schemas/Count"}
        "409": {$ref: "#/components/responses/Conflict"}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/ledger/snapshot:
    parameters: [{$ref: "#/components/parameters/site"}]
    get:
      operationId: readLedgerSnapshot
      tags: [cluster]
      summary: Read one chunk of a backup
      x-role: admin
      parameters:
        - {name: transfer, in: query, required: true, description: A random number, schema: {type: integer}}
        - {name: brain, in: query, schema: {type: integer}}
        - {name: key, in: query, schema: {type: string}}
      responses:
        "200":
          description: The Protobuf message AdminReply
          content: {application/octet-stream: {}}
        "409": {$ref: "#/components/responses/Conflict"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/ledger/backups:
    parameters: [{$ref: "#/components/parameters/site"}]
    post:
      operationId: recordLedgerBackup
      tags: [cluster]
      summary: Record that a backup has been saved
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses:
        "200":
          description: The backup is the site's newest
          content: {application/json: {schema: {type: object}}}
        "429": {$ref: "#/components/responses/Full"}
        "503": {$ref: "#/components/responses/Unavailable"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/brain:
    get:
      operationId: getBrain
      tags: [cluster]
      summary: Read the load and the replicas of the brain that answers
      x-role: read
      responses: &brain_responses
        "200":
          description: The brain
          content: {application/json: {schema: {$ref: "#/components/schemas/BrainStatus"}}}
        "409": {$ref: "#/components/responses/Conflict"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/brain/drain:
    post:
      operationId: drainBrain
      tags: [cluster]
      summary: Hand the brain's robots over to other brains
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses: *brain_responses

  /v1/brain/resume:
    post:
      operationId: resumeBrain
      tags: [cluster]
      summary: End a drain
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses: *brain_responses

  /v1/joined-brains/{brain}:
    parameters: &joined_brain_parameters
      - {name: brain, in: path, required: true, schema: {type: integer}}
    get:
      operationId: getJoinedBrain
      tags: [cluster]
      summary: Read a joined brain's load, through a leader to which it reports
      x-role: read
      responses: &joined_brain_responses
        <<: *brain_responses
        "503": {$ref: "#/components/responses/Unavailable"}

  /v1/joined-brains/{brain}/drain:
    parameters: *joined_brain_parameters
    post:
      operationId: drainJoinedBrain
      tags: [cluster]
      summary: Hand a joined brain's robots over to other brains
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses: *joined_brain_responses

  /v1/joined-brains/{brain}/resume:
    parameters: *joined_brain_parameters
    post:
      operationId: resumeJoinedBrain
      tags: [cluster]
      summary: End a joined brain's drain
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses: *joined_brain_responses

  /v1/brain/reload:
    post:
      operationId: reloadBrain
      tags: [cluster]
      summary: Read the configuration, the tokens and the certificate again
      x-role: admin
      parameters: [{$ref: "#/components/parameters/reason"}]
      responses: *brain_responses

  /metrics:
    get:
      operationId: getMetrics
      tags: [cluster]
      summary: Read the brain's metrics
      x-role: metrics
      responses:
        "200": {description: Prometheus's text format, content: {text/plain: {}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /healthz:
    get:
      operationId: checkHealth
      tags: [cluster]
      summary: Check that the process answers
      security: []
      responses:
        "200": &probe_response
          description: The check has passed
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {enum: [ok, ready]}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /readyz:
    get:
      operationId: checkReadiness
      tags: [cluster]
      summary: Check that the brain can serve robots and that its replicas have caught up
      security: []
      responses:
        "200": *probe_response
        "503":
          description: The brain is not ready; `detail` has the reason
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        4XX: {$ref: "#/components/responses/Refused"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    site: {name: site, in: path, required: true, schema: {type: string}}
    id: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/TaskId"}}
    group: {name: group, in: path, required: true, schema: {$ref: "#/components/schemas/TaskId"}}
    robot:
      {name: robot, in: path, required: true, schema: {$ref: "#/components/schemas/RobotNumber"}}
    reason:
      name: reason
      in: query
      description: Why the caller acts, for the audit log; at most 1,024 bytes
      schema: {type: string, maxLength: 1024}
    limit:
      {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}

  responses:
    Task:
      description: The task
      content: {application/json: {schema: {$ref: "#/components/schemas/Task"}}}
    Refused:
      description: >
        Nothing changed. 400: malformed; 401: no valid token; 403: the token's role or sites exclude
        the request; 404: no such site, task or robot; 413: the body exceeds 8 MiB
      content: &problem
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}
    Conflict:
      description: The request conflicts with the current content or state. Nothing changed
      content: *problem
    Full:
      description: A queue is full, or it is too early. Nothing changed
      headers: &retry_after
        Retry-After: {required: true, schema: {type: integer}}
      content: *problem
    Unavailable:
      description: No leader answered, so the outcome is unknown. Send the same request again
      headers: *retry_after
      content: *problem

  schemas:
    Count: {type: integer, minimum: 0}
    Time: {type: string, format: date-time}
    RobotNumber: {type: integer, minimum: 0, maximum: 4294967295}
    OptionalRobotNumber: {type: [integer, "null"], minimum: 0, maximum: 4294967295}
    TaskId:
      type: string
      description: At most 128 bytes of UTF-8, without control characters
      minLength: 1
      maxLength: 128
      not: {enum: [".", ".."]}
    TaskState: {enum: [queued, assigned, started, in_doubt, picked, failed, cancelled]}
    OptionalTime: {type: [string, "null"], format: date-time}
    Labels:
      description: At most 256 bytes in total
      type: array
      maxItems: 16
      items: {type: string, pattern: "^[^ ,;]+$", examples: [zone=cold]}
    UnassignableReason:
      description: >
        `robot_unknown`: its `robot` is not enrolled and has never booted. `robot_disabled`: its
        `robot` is disabled. `labels_unmatched`: its `robot`, or else every enabled robot, lacks one
        of its labels. The others: each robot that could take the task is in that state.
      enum: [robot_unknown, robot_disabled, labels_unmatched, robot_offline, robot_suspended,
             robot_paused]
    FailureReason:
      enum: [null, grasp_failed, given_back, policy_refused, robot_restarted, robot_silent,
             control_lost]
    DoubtReason: {enum: [null, robot_silent, robot_restarted, robot_unsure, ledger_restored]}
    Alarm:
      enum: [null, picked_twice, picked_after_restart, picked_after_close, not_picked, unknown_task]
    Problem:
      type: object
      required: [title, status, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
    SiteList:
      type: object
      required: [sites]
      properties:
        sites:
          type: array
          items:
            type: object
            required: [name, id]
            properties: {name: {type: string}, id: {type: integer}}

    NewTask:
      type: object
      required: [id]
      additionalProperties: false
      properties:
        id: {$ref: "#/components/schemas/TaskId"}
        robot: {$ref: "#/components/schemas/OptionalRobotNumber"}
        priority: {type: [integer, "null"], minimum: -1000, maximum: 1000, default: 0}
        payload:
          description: >
            Any JSON value of at most 4,096 bytes and 32 levels. Object keys are sorted. Numbers are
            kept as 64-bit integers or doubles, and a longer integer is refused.
        labels: {$ref: "#/components/schemas/Labels"}
        group: {$ref: "#/components/schemas/TaskId"}
        due_at: {$ref: "#/components/schemas/OptionalTime"}
    NewTasks:
      type: object
      required: [tasks]
      additionalProperties: false
      properties:
        tasks:
          {type: array, minItems: 1, maxItems: 10000, items: {$ref: "#/components/schemas/NewTask"}}
    AcceptedTask:
      type: object
      required: [id, status, state]
      properties:
        id: {$ref: "#/components/schemas/TaskId"}
        status: {enum: [200, 201]}
        state: {$ref: "#/components/schemas/TaskState"}
        unassignable_reason: {$ref: "#/components/schemas/UnassignableReason"}
    RefusedTask:
      type: object
      required: [id, status, detail]
      properties:
        id: {$ref: "#/components/schemas/TaskId"}
        status: {enum: [404, 409, 429], description: 404 only for a resolution}
        detail: {type: string}
    SubmitResults:
      type: object
      required: [results]
      properties:
        results:
          type: array
          items:
            oneOf:
              - $ref: "#/components/schemas/AcceptedTask"
              - $ref: "#/components/schemas/RefusedTask"
    Resolution:
      type: object
      required: [resolution, attempt]
      additionalProperties: false
      properties:
        resolution: {enum: [picked, queued, failed]}
        attempt: {type: integer, minimum: 1, description: The task's `attempt` as it was read}
    Resolutions:
      type: object
      required: [resolutions]
      additionalProperties: false
      properties:
        resolutions:
          type: array
          minItems: 1
          maxItems: 1000
          items:
            type: object
            required: [id, resolution, attempt]
            additionalProperties: false
            properties:
              id: {$ref: "#/components/schemas/TaskId"}
              resolution: {enum: [picked, queued, failed]}
              attempt: {type: integer, minimum: 1}
    Attempt:
      description: >
        A task keeps its newest 32, since ledger version 3. `outcome` is null while the attempt
        runs. A robot's late report changes `outcome`, and keeps `doubt_reason` and `resolution`.
      type: object
      required: [attempt, robot, assigned_at, ended_at, outcome, failure_reason, doubt_reason,
                 resolution, reason, result]
      properties: &attempt_properties
        attempt: {$ref: "#/components/schemas/Count"}
        robot: {$ref: "#/components/schemas/OptionalRobotNumber"}
        assigned_at: {$ref: "#/components/schemas/OptionalTime"}
        ended_at: {$ref: "#/components/schemas/OptionalTime"}
        outcome: {enum: [null, picked, not_picked, unknown]}
        failure_reason: {$ref: "#/components/schemas/FailureReason"}
        doubt_reason: {$ref: "#/components/schemas/DoubtReason"}
        resolution: &resolution {enum: [null, picked, queued, failed], description: By an operator}
        reason: &reason {type: [string, "null"], description: From the robot's program}
        result: &result {description: Any JSON value from the robot's program}
        model_versions: &model_versions
          type: array
          items: {type: string}
          description: The attempt's first, and its last if that differs. Absent without policy.version
    Quantiles:
      description: Each is within 2.2%, up to 5.7 s. Null if no chunk had the part.
      type: [object, "null"]
      required: [p50_ms, p90_ms, p99_ms, max_ms]
      properties:
        p50_ms: {type: number}
        p90_ms: {type: number}
        p99_ms: {type: number}
        max_ms: {type: number}
    ChunkParts:
      description: The parts from capture to downlink add up to a chunk's latency.
      type: object
      required: [capture, uplink, decoding, queue, model, downlink, start_wait, latency]
      properties:
        capture: {$ref: "#/components/schemas/Quantiles"}
        uplink: {$ref: "#/components/schemas/Quantiles"}
        decoding: {$ref: "#/components/schemas/Quantiles"}
        queue: {$ref: "#/components/schemas/Quantiles"}
        model: {$ref: "#/components/schemas/Quantiles"}
        downlink: {$ref: "#/components/schemas/Quantiles"}
        start_wait: {$ref: "#/components/schemas/Quantiles"}
        latency: {$ref: "#/components/schemas/Quantiles"}
    Timings:
      description: What a robot has measured over an attempt, or over its last minute. Null if it has not reported that.
      type: [object, "null"]
      required: [duration_ms, chunks, fallback_ms, max_missed_chunks, parts]
      properties:
        duration_ms: {$ref: "#/components/schemas/Count"}
        chunks: {$ref: "#/components/schemas/Count"}
        fallback_ms: {$ref: "#/components/schemas/Count"}
        max_missed_chunks: {type: integer, description: Consecutive requests without a usable chunk}
        parts: {$ref: "#/components/schemas/ChunkParts"}
    AttemptTrace:
      type: object
      required: [attempt, robot, assigned_at, ended_at, outcome, failure_reason, doubt_reason,
                 resolution, reason, result, started_at, owners, omitted_owners, model_versions,
                 steps, timings, taken_over]
      properties:
        <<: *attempt_properties
        started_at: {$ref: "#/components/schemas/OptionalTime"}
        owners: {type: array, items: {type: integer}, description: The first three and the last}
        taken_over: {type: boolean, description: An operator took the arm over during it}
        omitted_owners: {$ref: "#/components/schemas/Count"}
        model_versions: {type: array, items: {type: string}, description: The first and the last}
        steps:
          description: On the robot's clock, from the arrival of the assignment
          type: [object, "null"]
          required: [permit_requested_ms, permit_received_ms, grasped_ms, ended_ms]
          properties:
            permit_requested_ms: {$ref: "#/components/schemas/OptionalCount"}
            permit_received_ms: {$ref: "#/components/schemas/OptionalCount"}
            grasped_ms: {$ref: "#/components/schemas/OptionalCount"}
            ended_ms: {$ref: "#/components/schemas/Count"}
        timings: {$ref: "#/components/schemas/Timings"}
    TaskTrace:
      type: object
      required: [id, state, submitted_at, recording_pattern, attempts]
      properties:
        id: {$ref: "#/components/schemas/TaskId"}
        state: {$ref: "#/components/schemas/TaskState"}
        submitted_at: {$ref: "#/components/schemas/Time"}
        recording_pattern: {type: string, description: A shell pattern for the recordings' names}
        attempts: {type: array, items: {$ref: "#/components/schemas/AttemptTrace"}}
    Observation:
      type: [object, "null"]
      required: [sequence, refusal, task_id, pick_state, joints, tensors]
      properties:
        sequence: {type: string}
        refusal: {type: [string, "null"], description: Of the newest command or of the tensors}
        task_id: {type: [string, "null"]}
        pick_state: {type: string}
        joints:
          type: array
          items:
            type: object
            required: [name, position, velocity]
            properties:
              name: {type: string}
              position: {type: [number, "null"]}
              velocity: {type: [number, "null"]}
        tensors:
          type: array
          items:
            type: object
            required: [name, type, shape, data]
            properties:
              name: {type: string}
              type: {type: string, description: "`jpeg`, `bytes`, or the name of a NumPy type"}
              shape: {type: array, items: {type: integer}}
              data: {type: string, contentEncoding: base64}
    Capacity:
      description: Of the brains that report to the site, with the demand of other sites on them
      type: [object, "null"]
      required: [demand_hz, capacity_hz, busy_fraction, brains]
      properties: &capacity_properties
        demand_hz: {type: number}
        capacity_hz: {type: number}
        busy_fraction: {type: [number, "null"], description: Of the workers' time}
        brains: {$ref: "#/components/schemas/Count"}
    SiteTimings:
      type: object
      required: [slowest_robots, pools]
      properties:
        slowest_robots:
          description: The ten with the highest p99 latency in their last minute
          type: array
          items:
            type: object
            required: [id, mode, pool, access_point, owner, timings]
            properties:
              pool: {type: string}
              id: {$ref: "#/components/schemas/RobotNumber"}
              mode: {type: string}
              access_point: {type: string}
              owner: {type: [integer, "null"]}
              timings: {$ref: "#/components/schemas/Timings"}
        pools:
          type: array
          items:
            type: object
            required: [name, horizon_ms, typical_parts, capacity_peaks]
            properties:
              name: {type: string}
              horizon_ms: {type: number}
              typical_parts: {$ref: "#/components/schemas/ChunkParts"}
              capacity_peaks:
                description: For each 5 minutes of the last day, the 10 s with the highest demand
                type: array
                items:
                  type: object
                  required: [start, demand_hz, capacity_hz, busy_fraction, brains,
                             max_brain_capacity_hz]
                  properties:
                    <<: *capacity_properties
                    max_brain_capacity_hz: {type: number}
                    start: {$ref: "#/components/schemas/Time"}
    Group:
      type: object
      required: [group, tasks, total, open]
      properties:
        group: {type: string}
        tasks: {$ref: "#/components/schemas/TaskCounts"}
        total: {$ref: "#/components/schemas/Count"}
        open: {$ref: "#/components/schemas/Count"}
    TaskCounts:
      type: object
      required: [queued, assigned, started, in_doubt, picked, failed, cancelled]
      properties:
        queued: {$ref: "#/components/schemas/Count"}
        assigned: {$ref: "#/components/schemas/Count"}
        started: {$ref: "#/components/schemas/Count"}
        in_doubt: {$ref: "#/components/schemas/Count"}
        picked: {$ref: "#/components/schemas/Count"}
        failed: {$ref: "#/components/schemas/Count"}
        cancelled: {$ref: "#/components/schemas/Count"}
    Task:
      type: object
      required: [id, state, robot, priority, payload, attempt, assigned_robot, failed_attempts,
                 returned_attempts, requeues, failure_reason,
                 pick_sequence, doubt_reason, alarm, submitted_at, updated_at, labels, group,
                 due_at, retries, retryable, unassignable_reason, attempts]
      properties:
        id: {$ref: "#/components/schemas/TaskId"}
        state: {$ref: "#/components/schemas/TaskState"}
        robot: {$ref: "#/components/schemas/OptionalRobotNumber"}
        priority: {type: integer}
        payload: {}
        attempt:
          $ref: "#/components/schemas/Count"
          description: The number of the newest attempt, or 0 before the first
        assigned_robot:
          $ref: "#/components/schemas/OptionalRobotNumber"
          description: The robot of that attempt, or the one that picked the item. Null while queued
        failed_attempts:
          $ref: "#/components/schemas/Count"
          description: Grasps that moved nothing
        returned_attempts:
          $ref: "#/components/schemas/Count"
          description: Attempts that ended without a grasp
        requeues:
          $ref: "#/components/schemas/Count"
          description: How often an operator has resolved the task as `queued`
        failure_reason: {$ref: "#/components/schemas/FailureReason"}
        pick_sequence:
          type: [integer, "null"]
          minimum: 1
          description: Its `sequence` in the pick feed
        doubt_reason: {$ref: "#/components/schemas/DoubtReason"}
        alarm: {$ref: "#/components/schemas/Alarm"}
        labels: {$ref: "#/components/schemas/Labels"}
        group: {type: [string, "null"]}
        due_at: {$ref: "#/components/schemas/OptionalTime"}
        retries: {$ref: "#/components/schemas/Count"}
        retryable:
          type: boolean
          description: It has reached a limit of its attempts, none of which moved the item
        unassignable_reason:
          oneOf: [{$ref: "#/components/schemas/UnassignableReason"}, {type: "null"}]
        attempts: {type: array, items: {$ref: "#/components/schemas/Attempt"}}
        submitted_at: {$ref: "#/components/schemas/Time"}
        updated_at: {$ref: "#/components/schemas/Time"}
    TaskPage:
      type: object
      required: [tasks, next]
      properties:
        tasks: {type: array, items: {$ref: "#/components/schemas/Task"}}
        next: {type: [string, "null"]}

    Estimate:
      type: [object, "null"]
      description: With its 95% confidence interval. Null for too few attempts
      required: [value, low, high]
      properties: {value: {type: number}, low: {type: number}, high: {type: number}}
    ModelComparison:
      type: object
      required: [baseline, candidate, success_change, cycle_ratio, success_verdict, cycle_verdict,
                 min_picks]
      properties:
        baseline: &version_counts
          type: object
          required: [version, picked, failed, untimed_picks, cycle_ms_sum, cycle_ms_square_sum,
                     success_rate, cycle_s]
          properties: &version_properties
            version: {type: [string, "null"]}
            picked: {$ref: "#/components/schemas/Count"}
            failed: {$ref: "#/components/schemas/Count"}
            untimed_picks:
              type: integer
              description: Picks that the two sums omit, because their robot reported no duration
            cycle_ms_sum: {$ref: "#/components/schemas/Count"}
            cycle_ms_square_sum: {$ref: "#/components/schemas/Count"}
            success_rate: {$ref: "#/components/schemas/Estimate"}
            cycle_s: {$ref: "#/components/schemas/Estimate"}
        candidate: *version_counts
        success_change: {$ref: "#/components/schemas/Estimate"}
        cycle_ratio: {$ref: "#/components/schemas/Estimate"}
        success_verdict: &verdict {enum: [too_few, inconclusive, better, worse]}
        cycle_verdict: *verdict
        min_picks: {$ref: "#/components/schemas/Count"}
    Model:
      type: object
      required: [pool, changing_brains, mixed_attempts, versions, rollout]
      properties:
        pool: {type: string}
        changing_brains: {$ref: "#/components/schemas/Count"}
        mixed_attempts: {type: integer, description: Those that have run several versions}
        versions:
          type: array
          description: The counts begin with the newest rollout
          items:
            type: object
            required: [version, declared, brains, robots, picked, failed, untimed_picks,
                       cycle_ms_sum, cycle_ms_square_sum, success_rate, cycle_s]
            properties:
              <<: *version_properties
              declared: {type: boolean, description: In the leader's configuration}
              brains: {$ref: "#/components/schemas/Count"}
              robots: {$ref: "#/components/schemas/Count"}
        rollout:
          type: [object, "null"]
          required: [id, state, old_version, new_version, stage, stages, listed_robots,
                     stage_duration_s, min_attempts, max_slowdown_percent, batch_slowdown_percent,
                     waits_for, wait_detail, stop_reason]
          properties:
            id: {$ref: "#/components/schemas/Count"}
            state: {enum: [running, complete, rolling_back, rolled_back]}
            old_version: {type: string}
            new_version: {type: string}
            stage: {type: integer, description: Index into stages; their number once complete}
            stages:
              type: array
              items: {type: object, required: [percent, hold], properties: *stage_properties}
            listed_robots: {$ref: "#/components/schemas/Count"}
            stage_duration_s: {type: number}
            min_attempts: {$ref: "#/components/schemas/Count"}
            max_slowdown_percent: {$ref: "#/components/schemas/Count"}
            batch_slowdown_percent: {type: [number, "null"]}
            waits_for: {enum: [null, brains, obstacle, duration, attempts, other_site, approval]}
            wait_detail: {type: [string, "null"]}
            stop_reason: {type: [string, "null"]}
    Pick:
      type: object
      required: [sequence, cursor, task_id, robot, attempt, resolved_by_operator, saved_at]
      properties:
        sequence: {type: integer, minimum: 1}
        cursor: {type: string}
        task_id: {$ref: "#/components/schemas/TaskId"}
        robot:
          $ref: "#/components/schemas/OptionalRobotNumber"
          description: Null if an operator resolved a restored task
        attempt: {$ref: "#/components/schemas/Count"}
        resolved_by_operator: {type: boolean}
        saved_at: {$ref: "#/components/schemas/Time"}
        model_versions: *model_versions
        possible_repeat: &possible_repeat
          const: true
          description: The cursor can have passed this pick before a recovery. Otherwise absent.
    PickPage:
      type: object
      required: [picks, next]
      properties:
        picks: {type: array, items: {$ref: "#/components/schemas/Pick"}}
        next: {type: string}
    Event:
      type: object
      required: [sequence, cursor, type, time, task_id, group, alarm, attempt, robot,
                 failure_reason, doubt_reason, resolution, reason, result]
      properties:
        sequence: {type: integer, minimum: 1}
        cursor: {type: string}
        type:
          enum: [picked, failed, cancelled, in_doubt, requeued, retried, attempt_failed, alarm,
                 ledger_restored, stuck, help_requested]
        time: {$ref: "#/components/schemas/Time"}
        task_id: {type: [string, "null"]}
        group: {type: [string, "null"]}
        alarm: {$ref: "#/components/schemas/Alarm"}
        attempt: {$ref: "#/components/schemas/Count"}
        robot: {$ref: "#/components/schemas/OptionalRobotNumber"}
        failure_reason: {$ref: "#/components/schemas/FailureReason"}
        doubt_reason: {$ref: "#/components/schemas/DoubtReason"}
        resolution: *resolution
        reason: *reason
        result: *result
        model_versions: *model_versions
        possible_repeat: *possible_repeat
    EventPage:
      type: object
      required: [events, next]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next: {type: string}
    AuditEntry:
      description: >
        A brain's actions are recorded in every site. A request that repeats the newest entry within
        a minute is not recorded.
      type: object
      required: [sequence, time, actor, action, target, request, reason]
      properties:
        sequence: {type: integer, minimum: 1}
        time: {$ref: "#/components/schemas/Time"}
        actor: {type: string, description: The name of the token}
        action:
          type: string
          examples: [task.cancel, task.resolve, task.retry, task.priority, task.purge, group.cancel,
                     robot.enroll, robot.disable, robot.pause, robot.resume, robot.take_over,
                     robot.end_takeover, robot.release, ledger.resume, ledger.backup,
                     ledger.bootstrap, ledger.change_members, ledger.declare_lost,
                     ledger.force_recover, ledger.choose, brain.drain, brain.resume, brain.reload,
                     model.rollout, model.approve, model.rollback]
        target: {type: [string, "null"], description: "The id of a task, a robot or a brain"}
        request: {type: [string, "null"], description: "The first 4,096 bytes of the body"}
        reason: {type: [string, "null"]}
    AuditPage:
      type: object
      required: [entries, next]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
        next: {$ref: "#/components/schemas/OptionalCount"}
    Counts:
      type: object
      required: [days]
      properties:
        days:
          type: array
          items:
            type: object
            required: [day, submitted, picked, failed, cancelled]
            properties:
              day: {type: string, format: date}
              submitted: {$ref: "#/components/schemas/Count"}
              picked: {$ref: "#/components/schemas/Count"}
              failed: {$ref: "#/components/schemas/Count"}
              cancelled: {$ref: "#/components/schemas/Count"}
              approximate: {const: true, description: The day overlaps counts from before 0.3.0}

    ModeCounts:
      type: object
      required: [unknown, cloud, starting, no_reply, refused, offline, disabled, taken_over]
      properties:
        unknown: {$ref: "#/components/schemas/Count"}
        cloud: {$ref: "#/components/schemas/Count"}
        starting: {$ref: "#/components/schemas/Count"}
        no_reply: {$ref: "#/components/schemas/Count"}
        refused: {$ref: "#/components/schemas/Count"}
        offline: {$ref: "#/components/schemas/Count"}
        disabled: {$ref: "#/components/schemas/Count"}
        taken_over: {$ref: "#/components/schemas/Count"}
    Brain:
      description: >
        A brain that serves the site. A lost one has the figures of its last report, or zeros if
        this leader has had none.
      type: object
      required: [id, state, robots, site_robots, active_robots, shed_robots, demand_hz, capacity_hz,
                 load, rate_hz, idle_rate_hz, hold_time_p99_ms, idle_robots, held_robots,
                 max_rate_hz, required_horizon_ms, zone, joined, pool, model_version, busy_fraction,
                 stall_fraction, announcement]
      properties:
        id: {type: integer}
        state: {enum: [serving, not_ready, draining, lost]}
        zone: {type: string, description: Empty for the default zone}
        pool: {type: string}
        model_version: {type: [string, "null"]}
        busy_fraction: {type: [number, "null"], description: Of its workers' recent time}
        stall_fraction: {type: number, description: Recent peak of the time lost in pauses}
        joined: {type: boolean, description: True if no configuration file lists the brain}
        announcement:
          type: [object, "null"]
          description: What a joined brain states about itself. Null for a listed one.
          required: [rack, version, reloads, digests]
          properties:
            rack: {type: integer}
            version: {type: string}
            reloads: {type: integer, description: Successful ones since its start}
            digests:
              type: object
              description: Of the shared files that it has loaded, by name.
              additionalProperties: {type: string}
        robots:
          $ref: "#/components/schemas/Count"
          description: The sum of `active_robots`, `idle_robots` and `shed_robots`, of all sites
        site_robots: {$ref: "#/components/schemas/Count"}
        shed_robots: {$ref: "#/components/schemas/Count"}
        active_robots: {$ref: "#/components/schemas/Count"}
        idle_robots: {$ref: "#/components/schemas/Count"}
        held_robots:
          $ref: "#/components/schemas/Count"
          description: The idle robots that need no policy call
        max_rate_hz: {type: [number, "null"], description: Set if a slow policy limits the rate.}
        required_horizon_ms:
          type: [integer, "null"]
          description: Set if the policy is too slow for the configured horizon.
        demand_hz:
          type: number
          description: >
            Active robots at the nominal rate or `max_rate_hz`, idle ones at their minimum rate, and
            held ones at 0
        capacity_hz: {type: number}
        load:
          type: [number, "null"]
          description: The demand divided by `capacity_hz`
        rate_hz:
          type: number
          description: >
            Chunks a second that an active robot was sent in time, over the last 3 s, or 0
        idle_rate_hz:
          type: number
          description: The same for an idle robot
        hold_time_p99_ms: {type: number}
    Access:
      type: object
      required: [token_name, role, brains]
      properties:
        token_name: {type: string}
        role: {enum: [read, submit, admin]}
        brains:
          type: array
          items:
            type: object
            required: [id, api_address]
            properties:
              id: {type: integer}
              api_address: {type: string, description: "HOST:PORT, as configured."}
    Sample:
      description: >
        One second; `history` has the oldest first. Each robot reports a high quantile of its
        turnaround, and a sample has quantiles of that over the robots. An offline robot counts in
        `local_robots`, and its ticks in no sample.
      type: object
      required: [time, cloud_robots, local_robots, ticks, fallback_ticks, turnaround_p50_ms,
                 turnaround_p99_ms, queued_tasks, picked_tasks, capacity]
      properties:
        capacity: {$ref: "#/components/schemas/Capacity"}
        time: {$ref: "#/components/schemas/Time"}
        turnaround_p50_ms: {type: number}
        turnaround_p99_ms: {type: number}
        cloud_robots: {$ref: "#/components/schemas/Count"}
        local_robots: {$ref: "#/components/schemas/Count"}
        ticks: {$ref: "#/components/schemas/Count"}
        fallback_ticks: {$ref: "#/components/schemas/Count"}
        queued_tasks: {type: [integer, "null"]}
        picked_tasks: {type: [integer, "null"], description: The site's total so far.}
    SiteStatus:
      type: object
      required: [site, generation, tasks, alarms, retrying_tasks, suspended_robots,
                 paused_robots, robots_needing_help,
                 unassignable_tasks, unassignable,
                 unreported_robots, robots, demand_hz, rate_hz, idle_rate_hz, access_points, brains,
                 history, hold, max_permit_duration_s, quarantined_robots, last_backup_at, hours,
                 zones, pools]
      properties:
        pools:
          type: array
          description: The default pool first
          items:
            type: object
            required: [name, brains, capacity_hz, demand_hz, queued_tasks, robots]
            properties:
              name: {type: string}
              brains: {$ref: "#/components/schemas/Count"}
              capacity_hz: {type: number}
              demand_hz: {type: number, description: Of all sites}
              queued_tasks: {type: integer, description: Shared tasks with the pool's label}
              model: {$ref: "#/components/schemas/Model"}
              robots: {$ref: "#/components/schemas/ModeCounts"}
        zones:
          type: array
          description: For each pool, the zones that the site may use, its home zone first and then by round trip
          items:
            type: object
            required: [name, pool, home, brains, desired_brains, capacity_hz, demand_hz, site_robots,
                       site_demand_hz, round_trip_ms]
            properties:
              name: {type: string}
              pool: {type: string}
              home: {type: boolean}
              brains: {$ref: "#/components/schemas/Count"}
              desired_brains:
                type: number
                description: The joining brains that the site needs there. Sum it over the sites.
              capacity_hz: {type: number}
              demand_hz: {type: number, description: Of all sites}
              site_robots: {$ref: "#/components/schemas/Count"}
              site_demand_hz: {type: number}
              round_trip_ms: {type: [number, "null"], description: Null for the home zone}
        hours:
          type: array
          description: The picks of the last 24 UTC hours. Empty without the parameter `history`.
          items:
            type: object
            required: [start, picked]
            properties:
              start: {$ref: "#/components/schemas/Time"}
              picked: {$ref: "#/components/schemas/Count"}
        site: {type: string}
        generation:
          $ref: "#/components/schemas/Count"
          description: The site's. That in LedgerStatus is of the replicas' terms, and can be lower
        tasks: {$ref: "#/components/schemas/TaskCounts"}
        unassignable_tasks: {$ref: "#/components/schemas/Count"}
        unassignable:
          description: The 100 unmet requirements that have the most queued tasks
          type: array
          items:
            type: object
            required: [robot, labels, reason, tasks]
            properties:
              robot: {$ref: "#/components/schemas/OptionalRobotNumber"}
              labels: {$ref: "#/components/schemas/Labels"}
              reason: {$ref: "#/components/schemas/UnassignableReason"}
              tasks: {$ref: "#/components/schemas/Count"}
        alarms: {$ref: "#/components/schemas/Count"}
        quarantined_robots: {$ref: "#/components/schemas/Count"}
        retrying_tasks:
          $ref: "#/components/schemas/Count"
          description: They count as `queued` too
        paused_robots: {$ref: "#/components/schemas/Count"}
        robots_needing_help: {$ref: "#/components/schemas/Count"}
        suspended_robots: {$ref: "#/components/schemas/Count"}
        unreported_robots: {$ref: "#/components/schemas/Count"}
        last_backup_at: {type: [string, "null"], format: date-time}
        max_permit_duration_s: {type: [number, "null"], description: Null before ledger version 3}
        hold:
          description: Null unless the site assigns no task until resumeLedger
          type: [object, "null"]
          required: [detail, robots]
          properties:
            detail: {type: string}
            robots:
              description: The first 5,000 unreported robots
              type: array
              items:
                type: object
                required: [id, reason, sdk_version]
                properties:
                  id: {$ref: "#/components/schemas/RobotNumber"}
                  reason: {enum: [no_report, old_sdk, incomplete_journal, disabled]}
                  sdk_version: {type: [string, "null"]}
        demand_hz:
          type: number
          description: Active robots at the nominal rate plus idle robots at their minimum rate.
        rate_hz: {type: [number, "null"], description: The mean chunk rate of active robots.}
        idle_rate_hz: {type: [number, "null"], description: The mean chunk rate of idle robots.}
        robots: {$ref: "#/components/schemas/ModeCounts"}
        access_points:
          type: array
          items:
            type: object
            required: [name, robots]
            properties:
              name: {type: string}
              robots: {$ref: "#/components/schemas/ModeCounts"}
              link: {$ref: "#/components/schemas/AccessPointLink"}
        brains: {type: array, items: {$ref: "#/components/schemas/Brain"}}
        history: {type: array, items: {$ref: "#/components/schemas/Sample"}}

    AccessPointLink:
      description: Absent if no online robot reports its link. See link_control.md.
      type: object
      required: [degradation, bytes_per_s, queueing_delay_ms, active_rate_fraction,
                 active_size_fraction, active_rate_hz, nominal_rate_hz, active_observation_bytes,
                 nominal_observation_bytes, backup_robots, unprotected_robots, metered_bytes_per_s]
      properties:
        degradation: {enum: [none, idle, active_size, active_rate, shedding]}
        bytes_per_s: {$ref: "#/components/schemas/Count"}
        backup_robots: {type: integer, description: "Robots on a backup interface. They count in neither bytes_per_s nor the means"}
        unprotected_robots: {type: integer, description: Robots that list other interfaces of which none is ready}
        metered_bytes_per_s: {$ref: "#/components/schemas/Count"}
        queueing_delay_ms: {type: number}
        active_rate_fraction: {type: number}
        active_size_fraction: {type: number}
        active_rate_hz: {type: number, description: The mean rate that the link allows a working arm}
        nominal_rate_hz: {type: number}
        active_observation_bytes:
          $ref: "#/components/schemas/OptionalCount"
          description: Null unless the link limits working arms that have a byte budget
        nominal_observation_bytes: {$ref: "#/components/schemas/OptionalCount"}

    Lease:
      type: [object, "null"]
      required: [brain, epoch]
      properties:
        brain: {type: integer}
        epoch:
          type: string
          pattern: "^[0-9]+$"
          description: A string, because it can exceed 2^53
    RobotEvent:
      type: object
      required: [time, start_unknown, event, mode, reason, owner]
      properties:
        start_unknown: {type: boolean, description: The mode began at or before `time`.}
        time: {$ref: "#/components/schemas/Time"}
        event: {enum: [booted, owner_granted, standby_adopted, mode_changed]}
        mode: {enum: [null, unknown, cloud, starting, no_reply, refused, offline, disabled, taken_over]}
        reason: {type: [string, "null"]}
        owner: {$ref: "#/components/schemas/Lease"}
    Robot:
      description: >
        When a robot goes offline or returns, the ledger records its access point, that time and its
        last 4 changes of mode. It does so for 200 robots a second. A new leader has only those
        records. Without one, `access_point` is empty and `offline_since` is null.
      type: object
      required: [id, mode, reason, access_point, boot_count, key_generation, owner, standby, labels,
                 task_id, failed_grasps, suspended, sync_age_ms, turnaround_ms, simulated,
                 offline_since, doubt_task_id, interface, timings, paused, help_reason, takeover,
                 sdk_version, trial_task_in_ms, quarantined, quarantine_cause,
                 quarantine_ends_in_ms, secret_number, pool, enrolled_pool, model_version]
      properties:
        id: {$ref: "#/components/schemas/RobotNumber"}
        mode: {enum: [unknown, cloud, starting, no_reply, refused, offline, disabled, taken_over]}
        reason: {type: [string, "null"], description: Why the robot is not under cloud control}
        access_point: {type: string}
        interface:
          description: The one in use. Null if the robot is offline or lists none. See second_radio.md.
          type: [object, "null"]
          required: [name, backup, metered, unprotected]
          properties:
            name: {type: string}
            backup: {type: boolean, description: It is not the robot's first interface}
            metered: {type: boolean}
            unprotected: {type: boolean, description: The robot lists others of which none is ready}
        labels: {$ref: "#/components/schemas/Labels"}
        simulated: {type: boolean, description: Its last boot was that of a simulated arm}
        sdk_version: {type: [string, "null"]}
        pool: {type: string, description: "That of its last boot, or before that, of its enrollment"}
        enrolled_pool: {type: string, description: That of its newest credentials}
        model_version: {type: [string, "null"], description: That of its owner}
        boot_count: {$ref: "#/components/schemas/Count"}
        key_generation: {$ref: "#/components/schemas/Count"}
        secret_number: {type: integer, description: The cluster secret of its last boot}
        owner: {$ref: "#/components/schemas/Lease"}
        standby: {$ref: "#/components/schemas/Lease"}
        task_id: {type: [string, "null"]}
        failed_grasps:
          $ref: "#/components/schemas/Count"
          description: Since its last pick
        suspended: {type: boolean}
        paused: {type: boolean}
        takeover:
          type: [object, "null"]
          required: [operator, started_at]
          properties:
            operator: {type: [string, "null"], description: The name of the token}
            started_at: {$ref: "#/components/schemas/Time"}
        help_reason: {enum: [null, stuck, policy_request], description: Of its running attempt}
        trial_task_in_ms:
          $ref: "#/components/schemas/OptionalCount"
          description: >
            The time until a suspended robot may take a shared task. Null until it has asked the
            current leader for one
        quarantined: {type: boolean}
        quarantine_cause:
          type: [string, "null"]
          description: The policy's error
        quarantine_ends_in_ms: {$ref: "#/components/schemas/OptionalCount"}
        doubt_task_id:
          type: [string, "null"]
          description: The first of its tasks in doubt
        offline_since:
          type: [string, "null"]
          format: date-time
          description: The time of an offline robot's last report
        sync_age_ms: {type: [integer, "null"]}
        turnaround_ms: {type: [number, "null"]}
        timings: {$ref: "#/components/schemas/Timings"}
        timeline:
          type: array
          description: Oldest first. The last 16 changes of mode, and the last 8 other events
          items: {$ref: "#/components/schemas/RobotEvent"}
    RobotPage:
      type: object
      required: [robots, next]
      properties:
        robots: {type: array, items: {$ref: "#/components/schemas/Robot"}}
        next: {$ref: "#/components/schemas/OptionalRobotNumber"}

    BrainIds: {type: array, items: {type: integer}}
    OptionalCount: {type: [integer, "null"], minimum: 0}
    Membership:
      type: object
      required: [generation, term, members, target_members, changing_members]
      properties:
        generation: {$ref: "#/components/schemas/Count"}
        term: {$ref: "#/components/schemas/Count"}
        members: {$ref: "#/components/schemas/BrainIds"}
        target_members: {$ref: "#/components/schemas/BrainIds"}
        changing_members: {type: boolean}
    LedgerStatus:
      description: >
        A replica's `term` counts within its `generation`. Its `tasks` and `picks` are totals at
        `applied_index`. It can have more if `last_index` is higher, as after a crash.
      type: object
      required: [leader, generation, term, members, target_members, changing_members, replicas]
      properties:
        generation: {$ref: "#/components/schemas/Count"}
        term: {$ref: "#/components/schemas/Count"}
        members: {$ref: "#/components/schemas/BrainIds"}
        target_members: {$ref: "#/components/schemas/BrainIds"}
        changing_members: {type: boolean}
        leader: {$ref: "#/components/schemas/OptionalCount"}
        replicas:
          type: array
          items:
            type: object
            required: [brain, role, term, last_index, commit_index, applied_index, detail,
                       generation, ledger_version, max_ledger_version, quarantined_stores, healthy,
                       tasks, picks]
            properties:
              brain: {type: integer}
              role: {enum: [stopped, recovering, follower, candidate, leader, absent, unreachable]}
              healthy: {type: boolean, description: The replica can help to commit a write.}
              generation: {$ref: "#/components/schemas/OptionalCount"}
              term: {$ref: "#/components/schemas/OptionalCount"}
              last_index: {$ref: "#/components/schemas/OptionalCount"}
              commit_index: {$ref: "#/components/schemas/OptionalCount"}
              applied_index: {$ref: "#/components/schemas/OptionalCount"}
              tasks: {$ref: "#/components/schemas/OptionalCount"}
              picks: {$ref: "#/components/schemas/OptionalCount"}
              ledger_version: {$ref: "#/components/schemas/OptionalCount"}
              max_ledger_version: {$ref: "#/components/schemas/OptionalCount"}
              quarantined_stores: {type: array, items: {type: integer}}
              detail: {type: [string, "null"]}
    BrainStatus:
      type: object
      required: [id, version, digests, uptime_s, ready, draining, stopping, detail, robots,
                 shed_robots, active_robots, demand_hz, capacity_hz, load, rate_hz, idle_rate_hz,
                 hold_time_p99_ms, chunks, replicas, idle_robots, held_robots, max_rate_hz,
                 required_horizon_ms, held_chunks, workers, usable_workers, connected_members, pool,
                 model_version]
      properties:
        id: {type: integer}
        version: {type: string}
        pool: {type: string}
        model_version: {type: [string, "null"]}
        digests:
          description: A digest of each loaded file, by name, and of the token names. `config reload` compares them.
          type: object
          additionalProperties: {type: string}
        uptime_s: {$ref: "#/components/schemas/Count"}
        ready: {type: boolean}
        draining: {type: boolean}
        stopping: {type: boolean, description: The brain has received SIGTERM.}
        detail: {type: string}
        workers: {$ref: "#/components/schemas/Count"}
        usable_workers: {type: integer, description: 'Those that are not warming up, hung or corrupt.'}
        robots: {$ref: "#/components/schemas/Count"}
        shed_robots: {$ref: "#/components/schemas/Count"}
        active_robots: {$ref: "#/components/schemas/Count"}
        idle_robots: {$ref: "#/components/schemas/Count"}
        held_robots: {$ref: "#/components/schemas/Count"}
        max_rate_hz: {type: [number, "null"], description: Set if a slow policy limits the rate.}
        required_horizon_ms:
          type: [integer, "null"]
          description: Set if the policy is too slow for the configured horizon.
        demand_hz: {type: number}
        capacity_hz: {type: number}
        load: {type: number}
        rate_hz: {type: number}
        idle_rate_hz: {type: number}
        hold_time_p99_ms: {type: number}
        chunks: {$ref: "#/components/schemas/Count"}
        held_chunks: {$ref: "#/components/schemas/Count"}
        connected_members:
          description: The other members of this brain's replicas that have answered a probe within 400 ms, at most 3 s ago. A brain before release 0.4.0 answers none.
          type: array
          items: {type: integer}
        replicas:
          type: array
          items:
            type: object
            required: [site, role, leader, members, generation, term, commit_index, applied_index,
                       detail, healthy]
            properties:
              site: {type: string}
              role: {enum: [stopped, recovering, follower, candidate, leader]}
              healthy: {type: boolean, description: The replica can help to commit a write.}
              leader: {$ref: "#/components/schemas/OptionalCount"}
              members: {$ref: "#/components/schemas/BrainIds"}
              generation: {$ref: "#/components/schemas/Count"}
              term: {$ref: "#/components/schemas/Count"}
              commit_index: {$ref: "#/components/schemas/Count"}
              applied_index: {$ref: "#/components/schemas/Count"}
              detail: {type: string}
