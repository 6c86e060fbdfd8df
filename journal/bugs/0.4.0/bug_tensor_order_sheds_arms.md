# Arms that sent equal tensors in different orders were shed

**Found by** an independent tester (a model), clients.

**Symptom.** Six arms sent three tensors, each in another order. With a 150 ms policy, four were shed, and the site made 11 picks in place of 42.

**Cause.** The layout's hash depended on the order of the tensors. Earlier releases shed no layout, but ran a batch for each order.

**Fix.** The hash is the sum of the tensors' hashes. Sorting by name was rejected, because it would change the input of a policy that iterates over its tensors.

**Cost.** None.

**Tests.** The case `tensor_order_sheds_arms`, and `DispatchTest.LayoutIgnoresTheOrderOfTensors`.
