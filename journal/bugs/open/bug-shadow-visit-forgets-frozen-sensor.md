# A short time in shadow mode forgets a frozen sensor

**Known issue (harm to a plant).** If a sensor freezes under real advice and the site then spends a few rows in shadow mode, the supervisor forgets that the sensor is frozen.

Cases: `shadow-visit-forgets-frozen-sensor`. **Found by** testers of the fixes.

- `shadow-visit-forgets-frozen-sensor`: Real advice resumes with shadow mode's newer sensor states.

**No fix was attempted, and there is no expected failure yet.**
