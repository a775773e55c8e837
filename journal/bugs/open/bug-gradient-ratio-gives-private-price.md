# The ratio of two gradients gives a private price

**Known issue (leaks and access).** If a reward adds a term with a known coefficient to one with a private price, the upload gives that price within about 1%, also without `share_costs`.

Case: `gradient-ratio-gives-private-price`. **Found by** a tester of the clients. 0.4.0 has it too.

**Cause.** An upload is divided by the reward's spread, which hides the level of the costs only if the whole reward scales with them. With `-price * inflow - 50 * outflow`, the ratio of the two actions' gradients is `price / 50`.

**Why it is open.** That ratio is what the site has to teach, since the best setpoints depend on it. An administrator who adds a water fee of 50 and one who wants the price propose the same task, and need the same upload.
These options were reasoned, and none was built:

| Option | Why not |
|---|---|
| Ask the engineer unless the reward is homogeneous in the cost columns | The heating template is not: it multiplies a price by a meter, which is a cost column too, and by the load, which is none. Every comfort penalty would need approval |
| Ask about each change of the reward | It is sound for later tasks, but every correction of the reward would wait for each plant's engineer, and the first task would still reveal the price |
| Scale the costs by a secret factor | The site would teach the policy for another price |

**Test.** One case of `test_upload_does_not_give_a_private_price` is expected to fail.
