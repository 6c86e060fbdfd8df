/*
 * Recovery from a disk that is older than a member change (src/raft/recovery_quorum.cpp).
 *
 * The group grows from the voter 0 to the voters 0, 1 and 2, and then commits a command. There is
 * one history and no terms, so a log is its length. Member 0 restarts any number of times and, once
 * the change is complete, from any older disk. Each other member has one message to it in flight,
 * which can arrive at any later time, repeatedly. Member 0 must never recover as the sole voter
 * of a larger group, or leave a committed entry on a minority.
 *
 * Either rule suffices: by default the operator updates the seed members, and with USES_RECORD they
 * stay {0} and the membership record survives. Each WITHOUT_ macro must make an assertion fail.
 */

#define BIT(bit) (1 << (bit))
#define HAS(set, bit) (((set) >> (bit)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define EVERYONE 7

/* The entries. */
#define TARGET_ENTRY 1
#define TWO_VOTER_ENTRY 2
#define THREE_VOTER_ENTRY 3
#define COMMAND_ENTRY 4
#define VOTERS(length) ((length) >= THREE_VOTER_ENTRY -> 7 : ((length) == TWO_VOTER_ENTRY -> 3 : 1))
#define HOLDERS(entry) ((log[0] >= entry) | (log[1] >= entry) << 1 | (log[2] >= entry) << 2)
#define HAS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))

byte log[3];
byte last_index, commit_index;
bool is_change_complete;

/* Member 0. `heard` is its incarnation vector, which any message extends. */
byte seeds = 1, recorded_voters, heard;
bool is_recovering;
byte answers, target;

/* The messages in flight, as sets of senders. */
byte senders, current_nonce_senders;
byte sent_log[3];

#ifndef WITHOUT_REPLY_FROM_SEED
#define KNOWN_SEEDS answers
#else
#define KNOWN_SEEDS (answers | heard)
#endif
#define REQUIRED_MEMBERS (target == TARGET_ENTRY -> EVERYONE : VOTERS(target))

/* An entry arrives with the commit of its predecessor. */
inline extend_log(length) {
#if defined(USES_RECORD) && !defined(WITHOUT_RECORD)
  recorded_voters = recorded_voters | VOTERS(length - 1);
#endif
  log[0] = length
}

inline restart_member() {
  is_recovering = true;
  answers = BIT(0);
  target = log[0];
#ifndef WITHOUT_NONCE
  current_nonce_senders = 0
#endif
}

active proctype Leader() {
  do
  :: d_step {
       last_index == commit_index && last_index < COMMAND_ENTRY &&
       (VOTERS(last_index + 1) & ~VOTERS(last_index) & ~HOLDERS(TARGET_ENTRY)) == 0 ->
       last_index++
     }
  :: d_step {
       HAS_MAJORITY(HOLDERS(last_index) & ~is_recovering, VOTERS(last_index)) ->
       commit_index = last_index
     }
  :: d_step {
#ifndef WITHOUT_CONFIRMATION
       HOLDERS(THREE_VOTER_ENTRY) == EVERYONE &&
#endif
       commit_index >= THREE_VOTER_ENTRY ->
#ifndef USES_RECORD
       seeds = EVERYONE;
#endif
       is_change_complete = true
     }
  od
}

active [2] proctype NewMember() {
  byte self = _pid;
  do
  :: d_step { log[self] < last_index -> log[self]++ }
  :: d_step {
       senders = senders | BIT(self);
       current_nonce_senders = current_nonce_senders | BIT(self);
       sent_log[self] = log[self]
     }
  :: d_step {
       HAS(senders, self) ->
       heard = heard | BIT(self);
       if
       :: is_recovering && HAS(current_nonce_senders, self) ->
          answers = answers | BIT(self);
          target = MAX(target, sent_log[self])
       :: else
       fi
     }
  od
}

active proctype FirstMember() {
  do
  :: d_step {
       log[0] < last_index ->
       extend_log(log[0] + 1);
       target = (is_recovering -> MAX(target, log[0]) : 0)
     }
  :: d_step { restart_member() }
  :: d_step { is_change_complete && log[0] > 0 -> log[0]--; heard = 0; restart_member() }
  :: d_step {
       is_recovering && (REQUIRED_MEMBERS & ~answers) == 0 && HAS_MAJORITY(KNOWN_SEEDS, seeds) &&
       VOTERS(target) >= recorded_voters ->
       extend_log(target);
       is_recovering = false;
       answers = 0;
       target = 0;
       assert(VOTERS(log[0]) != 1 || VOTERS(commit_index) == 1);
       assert(HAS_MAJORITY(HOLDERS(commit_index), VOTERS(commit_index)))
     }
  od
}
