# A shared price change flags a log that covers other dates

**Known issue (wrong rows or no advice).** A price change of over 24% at all plants can flag a plant as `step_change` if its log covers other dates than most, which stops its policy until it excludes the rows before the change.

**Found by** a developer, while fixing [the same flag for large logs](../fixed/learner/bug-shared-price-rise-flags-site.md).

**Cause.** An upload has the size of a change but no date, so the merge cannot tell which other logs could have shown it.

**Fix, not built.** Upload each period's gain and dates, and compare a site only with those whose logs cover its change. That needs a new learner version, and the sites' consent to share dates.

**Expected failure.** `a_price_rise_before_most_logs_began_flags_no_site`.

**Reviewed again, with no attempt.** Without dates, this upload equals that of a plant whose meter has stepped, so no rule of the merge can tell the two apart.
