# Hidden cells, stated units and local times

## Problem

Import read hidden sheets, rows and columns, took a formula's placeholder 0 for a reading, missed five spellings of a unit
in a number format, and kept one of several zip entries with the same name. All of that was silent. It also refused units
that it knew, yet read local times as UTC beside rows that really were.

## Decisions

- **Workbooks.** calamine 0.41 reports no hidden rows or columns, so a first pass over each sheet's XML collects them, with
  merged ranges and formulas. What is hidden is skipped and named. A formula's 0 counts as a placeholder only if the
  workbook asks for recalculation and no formula in its column has another result.
- **24 hours in a time column** is the end of the row's date in a report, but the start of it in a column that was filled
  down. The number format does not tell them apart; whether the date has advanced does.
- **Units.** Converting files is safe, but limits, live values and advice state no unit. Taking the files' unit for them
  would let one new export change what a limit means, and taking the task's would write bar to a controller that expects kPa.
  They still need `unit`. A file without a unit beside a converted one is read in the task's unit only if its values exclude
  the other, which needs a factor of at least 10 or an offset.
- **Time zones.** Requiring one for every local time would break logs in which it changes nothing, since local hours and
  intervals stay right when read as UTC. It is required where such times meet real UTC times, or skip a spring hour.

A conversion of a CSV file and a workbook into 103 other forms found one more fault: full-width digits were status text.
