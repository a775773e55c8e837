# A renamed series lost its saving and its adoption

Case: `renamed-series-loses-advice-records`. **Found by** a tester of the site's programs. Once the export had a new name in all rows, no saving was measured, and the next night took advised rows for the own controller's.

**Cause.** Blocks and advised periods are stored by name, and only the empty name was matched to another.

**Fix.** A record whose name the log lacks belongs to the only series that had rows but no record at its time. Several loops that are renamed together stay unmatched, since the times cannot tell them apart.

**Test.** `a_saving_and_the_advised_rows_depend_neither_on_the_series_name_nor_on_the_order_of_observations`.
