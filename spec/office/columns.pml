/* src/lock/office/column_move.cpp. `stuck` is the record as read. Its holder uses neither its seat nor its slot. */
#define OFFICE_OWNS \
  (IS_DELEGATED(stuck) -> !look_torn || office_slot == LEAVING && stuck.epoch + 1 == free_epoch \
                        : office_slot >= HOLDING && !stuck.owned && stuck.epoch <= free_epoch)
#define STANDS_IN_THE_WAY(at) \
  (slot[at].torn || slot[at].dashing || MAY_HOLD(slot[at], at, stuck) || \
   REPORTS_DEATH(slot[at], stuck) && KEEP(OFFICE_HEEDING_INHERITED_DEATHS))

look_at_column:  /* Only this peer writes the office's slot, so it may as well read that with the record. */
    atomic { copy(stuck, record); look_torn = torn; forget_column() }
    atomic { door_open = door == OPEN_DOOR(stuck) }
    atomic {
      look_rung = bell_rung;
      if
      :: OFFICE_OWNS ->
         if
         :: !calm && request == 0 && IS_DELEGATED(stuck) && office_slot == HOLDING &&
            (!look_rung || !KEEP(BELL_BEFORE_FIRST_ROW)) ->
            term_epoch = stuck.epoch + KEEP(TERM_RAISING_THE_EPOCH); goto moved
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
      clear_record(repaired);
      repaired.epoch = free_epoch; repaired.request = DELEGATION; repaired.dirty = stuck.dirty;
      repaired.cursor = stuck.cursor;
      assert(holder == NOBODY || holder == THE_OFFICE);
      OFFICE_WRITES(stuck, repaired);
      holder = NOBODY
    }
    office_slot = (KEEP(PASSING_BEFORE_DOOR) -> PASSING : office_slot);
#if KEEP(OFFICES_RECORD_BEFORE_DOOR)
    atomic {
      if
      :: look_rung && KEEP(LEAVING_THE_DOOR_SHUT)
      :: else -> assert(NOBODY_WAS_PASSED); door = SIGN(free_epoch, 0)  /* J6 */
      fi
    }
#endif
withdraw_office:
    atomic { office_slot = CLEAR; free_epoch = 0; goto moved }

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
