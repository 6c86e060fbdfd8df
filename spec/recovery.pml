/*
 * Recovery of Raft members from old and empty disks (src/raft/recovery.cpp,
 * docs/design/consensus.md).
 *
 * Abstractions:
 * - Each leader appends one entry, so a log is a set of terms and its position is the highest.
 * - A request and its answer are one step, and the answer can be lost. A collected answer stays
 *   counted for any time, which is where staleness arises.
 * - With DELAYED_KIND, one message of that kind at a time stays in flight, across any restarts.
 * - A member syncs before it sends. A leader's entry is a separate step, so a crash can lose it.
 * - A restart takes a number above all earlier ones. The code reaches one by retrying.
 * - The membership is fixed. The initial state has member 0 as the leader of term 1.
 *
 * At most a minority is "damaged" at a time: it has lost state and has not finished recovery.
 * Each WITHOUT_ macro removes one rule, and must make an assertion fail (scripts/check_models.sh).
 */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif
/* The most members that ever campaign. */
#ifndef MAX_CANDIDATE_COUNT
#define MAX_CANDIDATE_COUNT MEMBER_COUNT
#endif
/* Leaders of later terms append nothing. */
#ifndef MAX_ENTRY_TERM
#define MAX_ENTRY_TERM MAX_TERM
#endif
#define MAJORITY (MEMBER_COUNT / 2 + 1)

#define BIT(bit) (1 << (bit))
#define HAS(set, bit) (((set) >> (bit)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
/* Logs compare as integers, because the highest bit is the last term. */
#define LAST_TERM_BIT(log) ((log) >= 8 -> 8 : ((log) >= 4 -> 4 : (log)))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define QUERYING 3
#define COPYING 4
#define IS_RECOVERING(member) (role[member] >= QUERYING)

#ifndef WITHOUT_VOTE_DISCARD
#define DISCARDS_COUNTED(member) true
#else
#define DISCARDS_COUNTED(member) (role[member] != CANDIDATE)
#endif

#define VOTE 1
#define APPEND 2
#define ACKNOWLEDGEMENT 3
#define RECOVERY_REPLY 4
#ifndef DELAYED_KIND
#define DELAYED_KIND 0
#endif
/* The index at which the arrays hold the sender's state in the delayed message. */
#define DELAYED MEMBER_COUNT
#define CAN_DELAY (delayed_sender == delayed_receiver)
byte delayed_sender, delayed_receiver;
bool has_current_nonce;

/* On disk. */
byte term[MEMBER_COUNT + 1] = 1;
byte log[MEMBER_COUNT + 1];
byte known[MEMBER_COUNT + 1]; /* The incarnation vector: bit k is the k-th restart in the group. */
byte voted = BIT(MEMBER_COUNT) - 1;

/* In memory. `counted` holds votes, acknowledgements or recovery answers, by role. */
byte role[MEMBER_COUNT + 1];
byte counted[MEMBER_COUNT];
byte recovered_answers[MEMBER_COUNT];
byte target[MEMBER_COUNT];

/* History, for the assertions and the bounds. */
byte restarts[MEMBER_COUNT];
byte restart_count;
byte damaged;
byte campaigners;
byte committed_terms;
byte led_terms = BIT(1);

hidden byte member_index, new_restarts, holders, checked_term, is_same_round;

inline clear_round(member) {
#ifndef WITHOUT_NONCE
  has_current_nonce = has_current_nonce && member != delayed_receiver;
#endif
  counted[member] = 0;
  recovered_answers[member] = 0;
  target[member] = 0;
}

/* What every message does: `receiver` merges the sender's incarnation vector and term. */
inline merge_header(receiver, sender) {
#ifndef WITHOUT_INCARNATION_VECTOR
  new_restarts = known[sender] & ~known[receiver];
#else
  new_restarts = known[sender] & ~known[receiver] & restarts[sender];
#endif
  known[receiver] = known[receiver] | new_restarts;
  for (member_index : 0 .. MEMBER_COUNT - 1) {
    if
    :: member_index != receiver && (new_restarts & restarts[member_index]) != 0 &&
       DISCARDS_COUNTED(receiver) ->
       counted[receiver] = counted[receiver] & ~BIT(member_index)
    :: else
    fi
  }
  if
  :: new_restarts != 0 && role[receiver] == QUERYING -> clear_round(receiver)
  :: else
  fi;
  if
  :: term[sender] > term[receiver] ->
     term[receiver] = term[sender];
     voted = voted & ~BIT(receiver);
     if
     :: !IS_RECOVERING(receiver) -> role[receiver] = FOLLOWER; clear_round(receiver)
     :: else
     fi
  :: else
  fi
}

/* Every committed entry is on a majority of disks. A damaged member must get it back. */
inline check_durability() {
  for (checked_term : 1 .. MAX_TERM) {
    holders = damaged;
    for (member_index : 0 .. MEMBER_COUNT - 1) {
      holders = holders | (HAS(log[member_index], checked_term) << member_index)
    }
    assert(!HAS(committed_terms, checked_term) || COUNT(holders) >= MAJORITY)
  }
  skip /* A d_step cannot end with a loop. */
}

inline restart_member(loses_log, loses_hard_state) {
  if
  :: loses_log -> log[self] = 0; damaged = damaged | BIT(self)
  :: else
  fi;
  if
  :: loses_hard_state -> term[self] = 1; voted = voted | BIT(self); known[self] = 0
  :: else
  fi;
  restarts[self] = restarts[self] | BIT(restart_count);
  known[self] = known[self] | restarts[self];
  restart_count++;
  clear_round(self);
#ifndef WITHOUT_RECOVERY
  role[self] = QUERYING
#else
  role[self] = FOLLOWER
#endif
}

inline request_vote(is_answered) {
  merge_header(peer, self);
  if
  :: term[peer] == term[self] && role[peer] == FOLLOWER && !HAS(voted, peer) &&
     LAST_TERM_BIT(log[self]) >= LAST_TERM_BIT(log[peer]) ->
     voted = voted | BIT(peer);
     if
     :: is_answered -> merge_header(self, peer); counted[self] = counted[self] | BIT(peer)
     :: else
     fi
  :: else
  fi
}

inline copy_leader_log(receiver, source) {
  log[receiver] = log[source];
  if
  :: role[receiver] == CANDIDATE -> role[receiver] = FOLLOWER; clear_round(receiver)
  :: else
  fi
}

inline update_commit() {
  if
  :: COUNT(counted[self]) >= MAJORITY -> committed_terms = committed_terms | BIT(term[self])
  :: else
  fi
}

inline append_entries(is_answered) {
  merge_header(peer, self);
  if
  :: term[peer] == term[self] ->
     copy_leader_log(peer, self);
     if
     :: is_answered ->
        merge_header(self, peer);
        counted[self] = counted[self] | (IS_RECOVERING(peer) -> 0 : BIT(peer))
     :: else
     fi
  :: else
  fi;
  update_commit()
}

inline count_recovery_reply(source) {
  counted[self] = counted[self] | BIT(peer);
  recovered_answers[self] = recovered_answers[self] | (IS_RECOVERING(source) -> 0 : BIT(peer));
#ifndef WITHOUT_MOST_ADVANCED_LOG
  target[self] = (LAST_TERM_BIT(log[source]) > target[self] ->
                  LAST_TERM_BIT(log[source]) : target[self])
#else
  target[self] = (role[source] == LEADER || log[source] > log[self] && target[self] == 0 ->
                  LAST_TERM_BIT(log[source]) : target[self])
#endif
}

inline request_recovery(is_answered) {
  merge_header(peer, self);
  if
  :: is_answered ->
     /* An answer that restarts the round belongs to the old round. */
     is_same_round = (known[peer] & ~known[self]) == 0;
     merge_header(self, peer);
     if
     :: is_same_round -> count_recovery_reply(peer)
     :: else
     fi
  :: else
  fi
}

inline delay_message(is_sent, sender, receiver) {
  if
  :: is_sent ->
     delayed_sender = sender;
     delayed_receiver = receiver;
     has_current_nonce = DELAYED_KIND == RECOVERY_REPLY;
     term[DELAYED] = term[sender];
     log[DELAYED] = (DELAYED_KIND == APPEND || DELAYED_KIND == RECOVERY_REPLY -> log[sender] : 0);
     known[DELAYED] = known[sender];
     role[DELAYED] = (IS_RECOVERING(sender) -> QUERYING : FOLLOWER)
  :: else
  fi
}

#ifndef WITHOUT_SENDER_CHECK
#define IS_SENDER_SUPERSEDED ((known[self] & restarts[peer] & ~known[DELAYED]) != 0)
#else
#define IS_SENDER_SUPERSEDED false
#endif
#define IS_CURRENT_REPLY (term[self] == term[DELAYED] && (restarts[self] & ~known[DELAYED]) == 0)

/* `self` receives the delayed message of `peer`. */
inline receive_delayed_message() {
  merge_header(self, DELAYED);
  if
  :: DELAYED_KIND == VOTE && role[self] == CANDIDATE && IS_CURRENT_REPLY ->
     counted[self] = counted[self] | BIT(peer)
  :: DELAYED_KIND == ACKNOWLEDGEMENT && role[self] == LEADER && IS_CURRENT_REPLY ->
     counted[self] = counted[self] | BIT(peer);
     update_commit()
  :: DELAYED_KIND == APPEND && term[self] == term[DELAYED] -> copy_leader_log(self, DELAYED)
  :: role[self] == QUERYING && has_current_nonce -> count_recovery_reply(DELAYED)
  :: else
  fi
}

inline clear_delayed_message() {
  delayed_sender = 0;
  delayed_receiver = 0;
  has_current_nonce = false;
  term[DELAYED] = 1;
  log[DELAYED] = 0;
  known[DELAYED] = 0;
  role[DELAYED] = FOLLOWER
}

#ifndef WITHOUT_RECOVERY_QUORUM
#define HAS_RECOVERY_QUORUM \
  (COUNT(recovered_answers[self]) >= MAJORITY || COUNT(counted[self]) == MEMBER_COUNT - 1)
#else
#define HAS_RECOVERY_QUORUM (COUNT(counted[self]) + 1 >= MAJORITY)
#endif
/* Members other than 0 are interchangeable, so they first restart in the order of their ids. */
#define CAN_RESTART (restart_count < MAX_RESTART_COUNT && (self <= 1 || restarts[self - 1] != 0))
#define CAN_LOSE_STATE (CAN_RESTART && COUNT(damaged | BIT(self)) < MAJORITY)

/* The steps of one member alone. */
proctype Member(byte self) {
  do
  :: d_step { CAN_RESTART -> restart_member(false, false) }
  :: d_step { CAN_LOSE_STATE && MAX_TERM > 1 -> restart_member(true, false) }
  :: d_step { CAN_LOSE_STATE -> restart_member(true, true) }
  :: d_step {
       role[self] <= CANDIDATE && term[self] < MAX_TERM &&
       COUNT(campaigners | BIT(self)) <= MAX_CANDIDATE_COUNT ->
#if MAX_CANDIDATE_COUNT < MEMBER_COUNT
       campaigners = campaigners | BIT(self);
#endif
       term[self]++;
       voted = voted | BIT(self);
       role[self] = CANDIDATE;
       counted[self] = BIT(self)
     }
  :: d_step {
       role[self] == CANDIDATE && COUNT(counted[self]) >= MAJORITY ->
       assert(!HAS(led_terms, term[self]));
       assert((committed_terms & (BIT(term[self]) - 1) & ~log[self]) == 0);
       led_terms = led_terms | BIT(term[self]);
       role[self] = LEADER;
       counted[self] = BIT(self)
     }
  :: d_step {
       role[self] == LEADER && !HAS(log[self], term[self]) && term[self] <= MAX_ENTRY_TERM ->
       log[self] = log[self] | BIT(term[self])
     }
  :: d_step {
       role[self] == QUERYING && HAS_RECOVERY_QUORUM ->
#ifndef WITHOUT_VOTE_WITHHOLDING
       voted = voted | BIT(self);
#endif
       role[self] = COPYING;
       counted[self] = 0;
       recovered_answers[self] = 0
     }
  :: d_step {
       role[self] == COPYING && log[self] >= target[self] ->
       role[self] = FOLLOWER;
       target[self] = 0;
       damaged = damaged & ~BIT(self);
       check_durability()
     }
  od
}

/* The requests of `self` to `peer`. */
proctype Link(byte self; byte peer) {
  do
  :: d_step { role[self] == CANDIDATE -> request_vote(true) }
  :: d_step { role[self] == CANDIDATE -> request_vote(false) }
  :: d_step {
       role[self] == LEADER && HAS(log[self], term[self]) ->
       append_entries(true);
       check_durability()
     }
  :: d_step {
       role[self] == LEADER && HAS(log[self], term[self]) ->
       append_entries(false);
       check_durability()
     }
  :: d_step { role[self] == QUERYING -> request_recovery(true) }
  :: d_step { role[self] == QUERYING -> request_recovery(false) }
  :: d_step {
       role[self] == COPYING && log[self] < target[self] &&
       LAST_TERM_BIT(log[peer]) > LAST_TERM_BIT(log[self]) ->
       merge_header(self, peer);
       log[self] = log[peer];
       check_durability()
     }
#if DELAYED_KIND == VOTE
  :: d_step {
       CAN_DELAY && role[self] == CANDIDATE && (term[peer] < term[self] || !HAS(voted, peer)) ->
       request_vote(false);
       delay_message(term[peer] == term[self] && HAS(voted, peer), peer, self)
     }
#elif DELAYED_KIND == APPEND
  :: d_step {
       CAN_DELAY && role[self] == LEADER -> delay_message(HAS(log[self], term[self]), self, peer)
     }
#elif DELAYED_KIND == ACKNOWLEDGEMENT
  :: d_step {
       CAN_DELAY && role[self] == LEADER && HAS(log[self], term[self]) ->
       append_entries(false);
       delay_message(term[peer] == term[self] && !IS_RECOVERING(peer), peer, self)
     }
#elif DELAYED_KIND == RECOVERY_REPLY
  :: d_step {
       CAN_DELAY && role[self] == QUERYING ->
       request_recovery(false);
       delay_message(true, peer, self)
     }
#endif
#if DELAYED_KIND
  :: d_step {
       delayed_sender == peer && delayed_receiver == self ->
       if
       :: IS_SENDER_SUPERSEDED
       :: else -> receive_delayed_message()
       fi;
       clear_delayed_message();
       check_durability()
     }
#endif
  od
}

init {
  byte self, peer;
  atomic {
    role[0] = LEADER;
    counted[0] = BIT(0);
    for (self : 0 .. MEMBER_COUNT - 1) {
      run Member(self);
      for (peer : 0 .. MEMBER_COUNT - 1) {
        if
        :: peer != self -> run Link(self, peer)
        :: else
        fi
      }
    }
  }
}
