# A file with one tag was imported although its legend named another point

Case: `legend-changes-in-tag-file`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** After a trend was reassigned, room temperatures were trained on as outdoor temperatures.

**Cause.** Only the legends of numbered columns were read.

**Fix.** A line such as `Point name:` is the legend of the value column. It must agree between the files, and the config may name it instead of the file.

**Test.** `file_with_one_tag_is_refused_if_its_legend_names_another_point`.
