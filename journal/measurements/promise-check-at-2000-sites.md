# The promises, checked at 2,000 sites

## Question

Do the promises and the fault test's deadlines hold with 2,000 sites, two tasks, shards and HTTP/2? The [last check](promise-check-of-tasks-and-shards.md) reached 60 sites.
The development machine has a load of 110 to 260 on 32 cores, at which a missed deadline says nothing about the product. So the campaigns run on one further idle machine of the same size.
