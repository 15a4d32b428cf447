/* The tear-safe cell of src/region/cell.cpp, word by word. It shows that lock.pml may treat a record or a slot
 * as changing in one step.
 *
 * Writers follow one another, and each may crash with any of its words landed. A reader loads the words one at a
 * time in any order, so it can stall between any two. The checksum is ideal, and tags do not wrap.
 *
 *   WORDS      in the line. The product has 8.
 *   WRITES     begun, in all
 *   CRASHES    of writers
 *   UNSORTED   do without the symmetry of sort_halves()
 *   WITHOUT    a step to leave out
 */
#define READING_TWICE 1       /* Accept mixed tags at the first look. */
#define WAITING_FOR_ALL_WORDS 2  /* Take the newest half as soon as it is whole. */
#define TAG_FROM_MEMORY 3     /* Reuse the tag of a write that was cut short. */
#define KEEPING_THE_CURRENT_HALF 4
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define KEEP(step) (WITHOUT != step)

#define HALF (WORDS / 2)

/* A tag is 2 * sequence + the half being filled. A body is the number of the write that it came from. A word
 * is done once the write under way has stored it in the line, or the look under way has loaded it into the image. */
typedef Line { byte tag[WORDS], body[WORDS]; bool done[WORDS] }
Line line;
Line image;  /* The reader's. */

byte complete;  /* The last write whose every word has landed. */
bit touched;    /* A word has landed since the reader began its look. */
hidden byte i, j, spare, newest, agree, filled, current, value, whole;

#define KEY(words, k) (words.tag[k] << 6 | words.body[k] << 1 | words.done[k])
#define RANK(k) (KEY(line, k) << 12 | KEY(image, k))
#define SWAP(field) spare = field[j]; field[j] = field[j - 1]; field[j - 1] = spare
#define SWAP_DOWN(words) SWAP(words.tag); SWAP(words.body); SWAP(words.done)

/* Nothing tells the words of one half apart, so states that differ only in their order count as one. */
inline sort_halves() {
#ifndef UNSORTED
  for (i : 1 .. WORDS - 1) {
    j = i;
    do
    :: j % HALF > 0 && RANK(j) < RANK(j - 1) -> SWAP_DOWN(line); SWAP_DOWN(image); j--
    :: else -> break
    od;
    skip
  }
#endif
  skip
}

inline pick_word(words) {
  select (at : 0 .. WORDS - 1);
  do :: words.done[at] -> at = (at + 1) % WORDS :: else -> break od;
  words.done[at] = 1;
  count++
}

inline start_over(words) {
  for (i : 0 .. WORDS - 1) { words.done[i] = 0 }
  count = 0
}

/* Tags and decode(). */
inline judge(words) {
  newest = 0;
  agree = 1;
  for (i : 0 .. WORDS - 1) {
    agree = agree && words.tag[i] == words.tag[0];
    newest = (words.tag[i] > newest -> words.tag[i] : newest)
  }
  filled = 1;
  for (i : 0 .. HALF - 1) { filled = filled && words.tag[(newest & 1) * HALF + i] == newest }
  agree = agree || filled && !KEEP(WAITING_FOR_ALL_WORDS);
  current = (newest & 1) ^ !agree;
  value = words.body[current * HALF];
  whole = 1;
  for (i : 0 .. HALF - 1) { whole = whole && words.body[current * HALF + i] == value }
}

active proctype writers() {
  byte write, crashes, tag, count, at;
  bit kept;

end:  /* Cell::post(). It starts from the line as it is, which the reader's last assertion justifies. */
  atomic {
    write < WRITES ->
    d_step {
      write++;
      judge(line);
      kept = (KEEP(KEEPING_THE_CURRENT_HALF) -> current : newest & 1);
      tag = (KEEP(TAG_FROM_MEMORY) || agree -> newest / 2 + 1 : newest / 2) * 2 + !kept
    }
  }
land:
  atomic {
    pick_word(line);
    line.tag[at] = tag;
    line.body[at] = (at / HALF == kept -> line.body[at] : write);
    touched = 1;
    at = 0;
    if
    :: count == WORDS -> complete = write
    :: count < WORDS && crashes < CRASHES -> crashes++
    :: count < WORDS -> d_step { sort_halves() }; goto land
    fi;
    d_step { start_over(line); sort_halves(); tag = 0; kept = 0 };
    goto end
  }
}

active proctype reader() {  /* Cell::try_load(), again and again. */
  byte floor, count, at;
  bit repeated;

  do
  :: atomic {
       if :: count == 0 -> floor = complete; repeated = 1; touched = 0 :: else fi;
       pick_word(image);
       d_step {
         repeated = repeated && image.tag[at] == line.tag[at] && image.body[at] == line.body[at];
         image.tag[at] = line.tag[at];
         image.body[at] = line.body[at];
         at = 0;
         if
         :: count == WORDS ->
            judge(image);
            if
            :: agree || repeated || !KEEP(READING_TWICE) ->
               assert(whole || !repeated);  /* No false report of damage. */
               assert(!whole || (floor <= value && value <= complete));  /* It was current during the look. */
               for (i : 0 .. WORDS - 1) {  /* The next writer has the true line. */
                 assert(image.tag[i] == line.tag[i] || touched && (!agree || line.tag[i] > newest))
               }
            :: else
            fi;
            start_over(image); floor = 0; repeated = 0
         :: else
         fi;
         sort_halves()
       }
     }
  od
}
