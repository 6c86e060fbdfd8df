/*
 * Why a recovery round restarts when any member has a new incarnation (Recovery::handle_restart).
 * The failure without that rule needs five members and three restarts, which is beyond an
 * exhaustive search of recovery.pml. This model has no terms or leader, and no bound on restarts.
 *
 * One entry is committed on members 0, 1 and 2. Member 0 collects its recovery answers one at a
 * time. The others recover in one step, from the state of that instant, and tell member 0 nothing.
 * At most a minority is "damaged" at a time: it has lost its disk and has not finished recovery.
 *
 * With WITHOUT_ROUND_RESTART, member 0 drops only the answer of the member that restarted.
 */

#define MEMBER_COUNT 5
#define MAJORITY 3
#define EVERYONE 31

#define BIT(bit) (1 << (bit))
#define HAS(set, bit) (((set) >> (bit)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Sets of members. */
byte holders = 7;
byte recovering, damaged;

/* Member 0's round. */
byte answers, recovered_answers, holder_answers;
byte unseen_restarts; /* Members whose current incarnation member 0 does not know. */

inline drop_answers(members) {
  answers = answers & ~members;
  recovered_answers = recovered_answers & ~members;
  holder_answers = holder_answers & ~members
}

inline restart_member() {
  recovering = recovering | BIT(self);
  if
  :: self == 0 -> drop_answers(EVERYONE); unseen_restarts = EVERYONE - 1
  :: else -> unseen_restarts = unseen_restarts | BIT(self)
  fi
}

inline finish_recovery(has_found_entry) {
  holders = holders | (has_found_entry -> BIT(self) : 0);
  recovering = recovering & ~BIT(self);
  damaged = damaged & ~BIT(self);
  assert(COUNT(holders | damaged) >= MAJORITY)
}

active [MEMBER_COUNT] proctype Member() {
  byte self = _pid;
  do
  :: d_step { restart_member() }
  :: d_step {
       COUNT(damaged | BIT(self)) < MAJORITY ->
       damaged = damaged | BIT(self);
       holders = holders & ~BIT(self);
       restart_member()
     }
  :: d_step { self != 0 && HAS(recovering, self) -> finish_recovery(holders != 0) }
  :: d_step {
       /* Member 0 learns this member's incarnation, from any message. */
       HAS(unseen_restarts, self) ->
       unseen_restarts = unseen_restarts & ~BIT(self);
#ifndef WITHOUT_ROUND_RESTART
       drop_answers(EVERYONE)
#else
       drop_answers(BIT(self))
#endif
     }
  :: d_step {
       /* This member answers member 0. */
       self != 0 && HAS(recovering, 0) && !HAS(unseen_restarts, self) ->
       drop_answers(BIT(self));
       answers = answers | BIT(self);
       recovered_answers = recovered_answers | (BIT(self) & ~recovering);
       holder_answers = holder_answers | (BIT(self) & holders)
     }
  :: d_step {
       self == 0 && HAS(recovering, 0) &&
       (COUNT(recovered_answers) >= MAJORITY || COUNT(answers) == MEMBER_COUNT - 1) ->
       finish_recovery(holder_answers != 0);
       drop_answers(EVERYONE)
     }
  od
}
