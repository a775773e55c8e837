# A node's memory in a long run

**Question.** With 30,000 sites, a replica's memory grew by 15 to 40% in ten minutes. Does it level off, or would a node run out of memory after many nights?
That needs half an hour under full load, on machines that nothing else uses.
