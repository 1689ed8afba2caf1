# The trial's stand-ins hid temperatures, and refused sound code

**Found by** an independent test of [the trial's overlays and generators](x-a-publish-undid-other-threads.md), which caused it.

| How it showed | Cause | Fix |
|---|---|---|
| A hook that calls `np.random.default_rng` or `random.Random` was left untried, and its temperature published. | The modules' stand-ins were bare generators. | They give the module's other names. |
| So was one that takes `len` of an object with slots. One that asks whether it is empty was refused. | An `Overlay` had no length, and was always true. | It has the real object's length, truth and items. |
| `transformers.set_seed` in a hook seeded the trainer's generators. | Only `torch.manual_seed` was replaced. | So is any library's `manual_seed` or `set_seed`. |

**Tests.** `a_hook_that_makes_generators` and `a_hook_that_asks_a_container_with_slots` in the tests of the trial, which has since been [replaced](../own-code.md), and `test_a_trial_does_not_seed_the_trainer_s_generators`.

**Still open,** with no test of their own. Any random draw in the code turns off the trial of training. A property or `__call__` of an object with slots, or a module that is imported inside the hook, still moves a real counter. An `Overlay` has no arithmetic.

**Cost.** Not measured.
