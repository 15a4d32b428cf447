# better-backup-passes-lost-cursor

State: fixed.

Found by a model that tested the operator's tools.

**How it showed.** A backup was restored and written to, and a better backup was then restored. A reader's cursor happened to match the end of that backup's rows. It was accepted, and the reader missed those rows.

**Cause.** `end_of_gap` took any position that is whole strides from a row's end for a place in a gap, whichever copy's restore had made that stride.

**Fix.** A restore that must jump over other copies' positions records those multiples of the grid, in a line of [format 5](../format-5.md). A cursor there gets `truncated`, with the position to read again from. The line has eight stretches, and a ninth joins the eighth. A damaged line counts every earlier multiple as another copy's.

| Other option | Verdict |
|---|---|
| Refuse every cursor inside a gap | Two ordinary restores in a row would tell a reader of a loss |
| Keep only the highest such multiple | The same, for any ordinary restore that came before a backup's |

**Test.** `test_better_backup_passes_lost_cursor`.

**Cost.** One read of stripe 0 for a cursor that lies inside a gap. If one backup is restored twice, a reader that crossed the first restore's gap now gets `truncated` although it has lost nothing, and goes on with no row repeated. No rule can spare it: its cursor and the region are the same as after a worse backup whose new rows ended at that place.
