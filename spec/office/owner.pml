/* What a caller of lock() does to the rows, and the upkeep that the office's holder does with no lending. */
#define END_CHORE if :: holder == me -> goto inside :: else -> goto end_idle fi

append:  /* It commits by the record alone. */
    atomic { write_any_frame() }
    atomic { WRITE_RECORD(seen, seen); note_commit(); move_tail(committed); goto inside }

chore:
    atomic {
      assert(holder == THE_OFFICE || holder == me);
      d_step { learn_source() }
      if
      :: opening == 0 ->  /* The source is opened again, and is told its offset. */
         assert(known_offset == committed_offset);  /* S1 */
         opening = 1; known_opening = 1; END_CHORE
      :: head < tail ->
         if
         :: frame[head % RING].offset > 0 && KEEP(OFFSET_BEFORE_HEAD) -> offset_at_head = frame[head % RING].offset
         :: else
         fi
      :: opening > 0 && head == tail -> END_CHORE
      fi
    }
    head++;
    atomic { frame[(head - 1) % RING].end = 0; frame[(head - 1) % RING].offset = 0; END_CHORE }
