# `load_model` refused an encoder whose activation is a default argument or a global

**Found by** an independent retest of earlier fixes.

**Symptom.** With `def __init__(self, activation=nn.ReLU())`, a trained model did not load.

**Cause.** The search for references to the original module included its constructor, and submodules without any state.

**Fix.** It skips constructors, which the copy never runs, and activations that have neither weights nor a mode.

**Cost.** None.

**Test.** `test_submodule_may_be_a_default_argument_or_a_global_activation`.
