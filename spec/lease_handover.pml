/*
 * Boots, grants and the handover between brains for one robot (promises P1, P2 and P6). The code is
 * in src/robot/{ledger_session,lease_keeper,chunk_session,tick_executor}.cpp and
 * src/ledger/state/robot_registry.cpp.
 *
 * Abstractions:
 * - The ledger is one linearizable record; recovery.pml covers its replication.
 * - Every message ever sent can be delivered at any later time, any number of times, or never.
 * - There is no clock: the robot can fail over at any time, and a chunk can start at any time.
 * - Any brain can answer any pending sequence under any epoch that it was granted (a zombie).
 * - Every reboot has a blank disk.
 *
 * Each WITHOUT_ macro removes one rule, and must make an assertion fail (scripts/check_models.sh).
 */

#define BRAIN_COUNT 2
#define MAX_EPOCH 5
#define MAX_NONCE 3
#define MAX_REQUEST_COUNT 2 /* Per boot. */
#define MAX_REBOOT_COUNT 1

#ifdef WITHOUT_BOOT_COMPARISON
#define BOOT_COMPARISON(condition) true
#else
#define BOOT_COMPARISON(condition) (condition)
#endif
#ifdef WITHOUT_BOOT_NONCE
#define BOOT_NONCE(condition) true
#else
#define BOOT_NONCE(condition) (condition)
#endif
#ifdef WITHOUT_GRANT_BOOT_COUNT
#define GRANT_BOOT_COUNT(condition) true
#else
#define GRANT_BOOT_COUNT(condition) (condition)
#endif
#ifdef WITHOUT_FENCE
#define FENCE(condition) true
#else
#define FENCE(condition) (condition)
#endif
#ifdef WITHOUT_SEQUENCE_CHECK
#define SEQUENCE_CHECK(condition) true
#else
#define SEQUENCE_CHECK(condition) (condition)
#endif

/* The ledger. */
byte boot_count, boot_nonce, last_epoch;

/* Messages, by nonce or epoch. 0 means that none was sent. */
byte expected_boot_counts[MAX_NONCE + 1];
byte accepted_boot_counts[MAX_NONCE + 1];
byte grant_boot_counts[MAX_EPOCH + 1];
byte grant_brains[MAX_EPOCH + 1];

/* The robot's memory. Requests and chunks are indexed by the low part of their sequence. */
byte nonce = 1;
byte robot_boot_count, active_epoch, active_brain, standby_epoch, standby_brain;
byte request_count, adopted_epoch, started_request;
byte request_epochs[MAX_REQUEST_COUNT + 1], request_brains[MAX_REQUEST_COUNT + 1];
byte chunk_epochs[MAX_REQUEST_COUNT + 1], chunk_brains[MAX_REQUEST_COUNT + 1];

/* What the arm has run, across reboots. */
byte reboot_count, run_epoch, run_brain, run_sequence;

hidden byte request_index;

inline issue_grant(brain) {
  last_epoch++;
  grant_boot_counts[last_epoch] = boot_count;
  grant_brains[last_epoch] = brain
}

/* The ledger handles the boot request that carries `request_nonce`. */
proctype BootRequest(byte request_nonce) {
  do
  :: d_step {
       request_nonce <= nonce && request_nonce != boot_nonce && boot_count < MAX_NONCE &&
       BOOT_COMPARISON(expected_boot_counts[request_nonce] == boot_count) ->
       /* A replayed request must not fence the boot that is running. */
       assert(robot_boot_count == 0 || robot_boot_count != boot_count);
       boot_count++;
       boot_nonce = request_nonce;
       accepted_boot_counts[request_nonce] = boot_count
     }
  :: d_step {
       robot_boot_count == 0 && accepted_boot_counts[request_nonce] != 0 &&
       BOOT_NONCE(request_nonce == nonce) ->
       robot_boot_count = accepted_boot_counts[request_nonce]
     }
  od
}

proctype Ledger() {
  do
  :: d_step { boot_count > 0 && last_epoch < MAX_EPOCH -> issue_grant(1) }
  :: d_step { boot_count > 0 && last_epoch < MAX_EPOCH -> issue_grant(BRAIN_COUNT) }
#ifdef WITHOUT_COMMIT_BEFORE_GRANT
  :: d_step { last_epoch > 0 -> last_epoch-- } /* A new leader lacks the last grant. */
#endif
  od
}

#define IS_ACCEPTABLE(epoch) \
  (grant_brains[epoch] != 0 && epoch > active_epoch && \
   GRANT_BOOT_COUNT(grant_boot_counts[epoch] == robot_boot_count))

inline activate_grant(epoch, brain) {
  active_epoch = epoch;
  active_brain = brain;
  if
  :: standby_epoch <= active_epoch -> standby_epoch = 0; standby_brain = 0
  :: else
  fi
}

/* The robot receives the grant of `epoch`, as its active or its standby grant. */
proctype Grant(byte epoch) {
  do
  :: d_step {
       robot_boot_count != 0 && IS_ACCEPTABLE(epoch) -> activate_grant(epoch, grant_brains[epoch])
     }
  :: d_step {
       robot_boot_count != 0 && IS_ACCEPTABLE(epoch) && epoch > standby_epoch ->
       standby_epoch = epoch;
       standby_brain = grant_brains[epoch]
     }
  od
}

/* A chunk for `request` arrives from the brain of `epoch`. */
proctype Chunk(byte request; byte epoch) {
  do
  :: d_step {
       request <= request_count && chunk_epochs[request] == 0 && grant_brains[epoch] != 0 &&
       FENCE(epoch == request_epochs[request] && grant_brains[epoch] == request_brains[request]) &&
       FENCE(epoch >= adopted_epoch) ->
       chunk_epochs[request] = epoch;
       chunk_brains[request] = grant_brains[epoch]
     }
  od
}

/* A tick runs the chunk for `request`. */
proctype Tick(byte request) {
  do
  :: d_step {
       chunk_epochs[request] != 0 && SEQUENCE_CHECK(request >= started_request) &&
       FENCE(chunk_epochs[request] >= adopted_epoch) ->
       assert(chunk_epochs[request] >= run_epoch);
       assert(chunk_epochs[request] != run_epoch || chunk_brains[request] == run_brain);
       assert(robot_boot_count * (MAX_REQUEST_COUNT + 1) + request >= run_sequence);
       started_request = request;
       adopted_epoch = chunk_epochs[request];
       run_epoch = adopted_epoch;
       run_brain = chunk_brains[request];
       run_sequence = robot_boot_count * (MAX_REQUEST_COUNT + 1) + request
     }
  od
}

proctype Robot() {
  do
  :: d_step {
       active_epoch != 0 && request_count < MAX_REQUEST_COUNT ->
       request_count++;
       request_epochs[request_count] = active_epoch;
       request_brains[request_count] = active_brain
     }
  :: d_step { standby_epoch != 0 -> activate_grant(standby_epoch, standby_brain) }
  :: d_step {
       /* A refusal names the current boot count, which the next request expects. */
       robot_boot_count == 0 && nonce < MAX_NONCE && expected_boot_counts[nonce] != boot_count ->
       nonce++;
       expected_boot_counts[nonce] = boot_count
     }
  :: d_step {
       reboot_count < MAX_REBOOT_COUNT && nonce < MAX_NONCE ->
       reboot_count++;
       nonce++;
       robot_boot_count = 0;
       request_count = 0;
       adopted_epoch = 0;
       started_request = 0;
       standby_epoch = 0;
       activate_grant(0, 0);
       for (request_index : 1 .. MAX_REQUEST_COUNT) {
         request_epochs[request_index] = 0;
         request_brains[request_index] = 0;
         chunk_epochs[request_index] = 0;
         chunk_brains[request_index] = 0
       }
       skip /* A d_step cannot end with a loop. */
     }
  od
}

init {
  byte first, second;
  atomic {
    run Ledger();
    run Robot();
    for (first : 1 .. MAX_NONCE) { run BootRequest(first) }
    for (first : 1 .. MAX_EPOCH) { run Grant(first) }
    for (first : 1 .. MAX_REQUEST_COUNT) {
      run Tick(first);
      for (second : 1 .. MAX_EPOCH) { run Chunk(first, second) }
    }
  }
}
