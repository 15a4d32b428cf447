/* src/lock/office/column_move.cpp. `stuck` is the record as read. Its holder uses neither its seat nor its slot. */
#define OFFICE_OWNS \
  (IS_DELEGATED(stuck) -> !look_torn || office_slot == LEAVING && stuck.epoch + 1 == free_epoch \
                        : office_slot >= HOLDING && !stuck.owned && stuck.epoch <= free_epoch && free_epoch != NOBODY)
#define NOTE_OWNERSHIP assert(holder == NOBODY || holder == THE_OFFICE); holder = THE_OFFICE
#define HANDED_BACK (IS_DELEGATED(stuck) && office_slot < HOLDING)
#define STANDS_IN_THE_WAY(at) \
  (slot[at].torn || slot[at].dashing || MAY_HOLD(slot[at], at, stuck) || \
   REPORTS_DEATH(slot[at], stuck) && KEEP(OFFICE_HEEDING_INHERITED_DEATHS))

look_at_column:  /* Only this peer writes the office's slot, so it may as well read that with the record. */
    atomic { copy(stuck, record); look_torn = torn; forget_column() }
    atomic { door_open = door == OPEN_DOOR(stuck) }
    atomic {
      look_rung = bell_rung;
      if
      :: OFFICE_OWNS && HANDED_BACK -> goto adopt
      :: OFFICE_OWNS && (!HANDED_BACK || !KEEP(ADOPTING_BEFORE_LETTING_GO)) ->
         if
         :: !calm && request == 0 && IS_DELEGATED(stuck) && office_slot == HOLDING && look_rung -> goto survey
         :: !calm && request == 0 && IS_DELEGATED(stuck) && office_slot == HOLDING &&
            (!look_rung || !KEEP(BELL_BEFORE_FIRST_ROW)) ->
            NOTE_OWNERSHIP; term_epoch = stuck.epoch + KEEP(TERM_RAISING_THE_EPOCH); goto moved
         :: goto let_go
         fi
      :: !OFFICE_OWNS && office_slot != CLEAR && !IS_DELEGATED(stuck) -> goto withdraw_office
      :: !OFFICE_OWNS && office_slot == CLEAR && !calm && request == 0 && !stuck.owned && !look_torn
      :: else -> goto moved
      fi
    }
    atomic { office_slot = (KEEP(OFFICE_SAYING_PASSING) -> PASSING : CLEAR); look_rung = 0 }
    claim = THE_OFFICE;
    atomic {
      if :: door_open == (door == OPEN_DOOR(stuck)) || !KEEP(OFFICE_READING_THE_DOOR) :: else -> goto withdraw_office fi;
      if :: door_open :: else -> goto behind_a_shut_door fi
    }
    door = NOBODY;
    atomic {
      if :: claim == THE_OFFICE || !KEEP(OFFICE_READING_THE_CLAIM) :: else -> goto withdraw_office fi;
      if :: stuck.biased && KEEP(OFFICE_ASKING_THE_FAVOURITE) :: else -> goto confirm fi
    }
    atomic { if :: STANDS_IN_THE_WAY(stuck.seat) -> goto withdraw_office :: else -> goto confirm fi }

behind_a_shut_door:
    atomic {
      if
      :: STANDS_IN_THE_WAY(other) && KEEP(OFFICE_HEEDING_HOLDERS) || WAITS(other) && KEEP(OFFICE_HEEDING_WAITERS) ||
         slot[other].repairing && KEEP(OFFICE_HEEDING_REPAIRERS) ->
         goto withdraw_office
      :: else -> other++
      fi;
      if :: other < PEERS -> goto behind_a_shut_door :: else -> other = 0 fi
    }

confirm:
    atomic {
      if :: SAME(record, stuck) && !torn || !KEEP(OFFICE_READING_THE_RECORD_AGAIN) :: else -> goto withdraw_office fi
    }
    atomic { if :: (bell_rung || stuck.cursor > 0) && KEEP(ENDING_THE_ROUND) :: else -> goto delegate fi }
    atomic { CLEAR_BELL }
end_round:
    atomic {
      if :: WAITS(other) && KEEP(ROUND_HEEDING_WAITERS) -> look_rung = 1 :: else fi;
      other++;
      if :: other < PEERS && !look_rung -> goto end_round :: else -> other = 0 fi;
      if :: look_rung :: else -> goto delegate fi
    }
    atomic { bell_rung = 1; bell_seat = 0; bell_request = 0 }

let_go:
    atomic { office_slot = (KEEP(OFFICE_SAYING_LEAVING) -> LEAVING : office_slot); free_epoch = HOLDER_EPOCH(stuck) + 1 }
#if !KEEP(OFFICES_RECORD_BEFORE_DOOR)
    door = (look_rung -> door : SIGN(free_epoch, 0));
#endif
    atomic {
#ifdef LOANS
      if :: select (other : 0 .. PEERS - 1); look_rung = 0 :: skip fi;  /* It may have read every slot. */
#endif
      clear_record(repaired);
      repaired.epoch = free_epoch; repaired.request = DELEGATION; repaired.dirty = stuck.dirty;
      repaired.cursor = stuck.cursor;
      repaired.seat = other;
      assert(holder == NOBODY || holder == THE_OFFICE);
      OFFICE_WRITES(stuck, repaired);
      holder = NOBODY
    }
    office_slot = (KEEP(PASSING_BEFORE_DOOR) -> PASSING : office_slot);
#if KEEP(OFFICES_RECORD_BEFORE_DOOR)
    atomic {
      if
      :: look_rung && KEEP(LEAVING_THE_DOOR_SHUT)
      :: else -> assert(NOBODY_WAS_PASSED); door = SIGN(free_epoch, other)  /* J6 */
      fi
    }
#endif
withdraw_office:
    atomic {
#ifdef DAMAGE
      holder = (holder == THE_OFFICE && !IS_DELEGATED(record) -> NOBODY : holder);  /* Damage hides a hand-back. */
#endif
      office_slot = CLEAR; free_epoch = 0; goto moved
    }

survey:  /* A new term keeps a column whose bell has rung, if nobody waits. */
    atomic {
      if :: WAITS(other) && KEEP(SURVEY_HEEDING_WAITERS) -> other = 0; goto let_go :: else -> other++ fi;
      if :: other < PEERS -> goto survey :: else -> NOTE_OWNERSHIP; term_epoch = stuck.epoch + 1; goto moved fi
    }

adopt:  /* Its rows have the epoch of the record that handed it back. */
    atomic {
      office_slot = (KEEP(HOLDING_BEFORE_ADOPTING) -> HOLDING : office_slot);
      free_epoch = (KEEP(ADOPTION_NAMING_NO_FREE_EPOCH) -> NOBODY : stuck.epoch)
    }
    atomic {
      if :: SAME(record, stuck) && !torn || !KEEP(RECORD_AFTER_ADOPTING) :: else -> goto withdraw_office fi;
      NOTE_OWNERSHIP;
      if :: !calm && request == 0 -> term_epoch = stuck.epoch; goto moved :: goto let_go fi
    }

delegate:
    atomic { office_slot = (KEEP(OFFICE_SAYING_HOLDING) -> HOLDING : office_slot); free_epoch = stuck.epoch }
    atomic {
      clear_record(repaired);
      repaired.epoch = HOLDER_EPOCH(stuck) + 1; repaired.owned = 1; repaired.request = DELEGATION;
      repaired.dirty = stuck.dirty;
      assert(holder == NOBODY);
      OFFICE_WRITES(stuck, repaired);
      holder = THE_OFFICE; term_epoch = record.epoch;
moved:
      forget_move(); forget_repair(); GO_ON
    }
