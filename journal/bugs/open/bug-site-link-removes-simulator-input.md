# A site's link removes a simulator's input from the bundle

**Known issue (stalls and crashes).** If a site's directory has a link back to the task's directory, the bundle omits the reference command's input files.

Cases: `site-link-removes-simulator-input`. **Found by** testers of the fixes.

- `site-link-removes-simulator-input`: Whatever a link in `sites/` leads to counts as a log.

**No fix was attempted, and there is no expected failure yet.**
