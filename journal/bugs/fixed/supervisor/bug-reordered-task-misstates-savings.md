# `savings` applied the old roles to reordered observations

Case: `reordered-task-misstates-savings`. **Found by** a tester of the site's programs. A saving of 31% became a false report of an unsettled plant.

**Cause.** The stored roles were applied by index.

**Fix.** They are matched by name, and a new observation has the task's role.

**Test.** `a_saving_and_the_advised_rows_depend_neither_on_the_series_name_nor_on_the_order_of_observations`.
